"""Traders on the command line. Each command has a request id, and some are killed midway."""

import asyncio
import itertools
import random
import time
from decimal import Decimal

from cluster import Cluster
from record import Event

SETTLED = ("done", "refused")
PATIENCE_SECONDS = 240
KILLED_SHARE = 0.3

request_numbers = itertools.count(1)


async def open_wallet(cluster: Cluster, name: str, funds: str) -> str:
    phrase: str = (await cluster.must(*cluster.wallet(name), "new"))["phrase"]
    funded = await cluster.must(*cluster.wallet(name), "fund", *funds.split(), 50, "FEE")
    cluster.record.add("funded", wallet=name, phrase=phrase, funds=funded["funds"])
    return phrase


async def attempt(cluster: Cluster, request: Event, kill_after: float = PATIENCE_SECONDS) -> str:
    sent = time.time()
    words = [*cluster.wallet(request["wallet"]), *request["words"], "--request-id", request["id"]]
    answer = await cluster.run(*words, kill_after=kill_after)
    outcome: str = answer.body["outcome"] if answer.body else "unknown"
    cluster.record.add(
        "command",
        request=request,
        sent=sent,
        outcome=outcome,
        exit_status=answer.status,
        answer=answer.body,
        errors=answer.errors,
    )
    return outcome


class Pair:
    """Two traders who deal only with each other, so that each fill's other side is known."""

    def __init__(self, cluster: Cluster, token: str, seed: int) -> None:
        self.cluster = cluster
        self.token = token
        self.seller, self.buyer = f"seller-{token}", f"buyer-{token}"
        self.random = random.Random(f"{seed} {token}")

    async def fund(self) -> None:
        await asyncio.gather(
            open_wallet(self.cluster, self.seller, f"10000000 USDC 1000000 {self.token}"),
            open_wallet(self.cluster, self.buyer, "10000000 USDC"),
        )

    async def command(self, wallet: str, line: str) -> bool:
        """Runs a command until its outcome is known, and then once more."""
        other = self.buyer if wallet == self.seller else self.seller
        number = next(request_numbers)
        request = {"id": f"r{number}", "wallet": wallet, "other": other, "words": line.split()}
        if self.random.random() < KILLED_SHARE:
            await attempt(self.cluster, request, kill_after=self.random.uniform(0.05, 0.6))
        deadline = time.time() + PATIENCE_SECONDS
        while (outcome := await attempt(self.cluster, request)) not in SETTLED:
            if time.time() > deadline:
                return False
            await asyncio.sleep(1)
        await attempt(self.cluster, request)
        await asyncio.sleep(0.5)
        return outcome == "done"

    async def swap(self, number: int) -> None:
        # An amount this long cannot turn up in a log or a post by chance.
        units = self.random.randrange(10**10, 10**11)
        amount = Decimal(units).scaleb(-6)
        self.cluster.record.add("planted", units=units, amount=str(amount))
        file = f"offer-{self.token}-{number}.json"
        terms = f"--give {amount} USDC --get {number} {self.token}"
        if not await self.command(self.buyer, f"offer {terms} --out {file}"):
            return
        if number % 3 == 0:
            await self.command(self.buyer, f"revoke {file}")
        await self.command(self.seller, f"accept {file}")

    async def trade(self) -> None:
        for number in itertools.count(1):
            if self.cluster.stopping.is_set():
                return
            await self.swap(number)
            order = f"{100 + number} {self.token}/USDC --price 3"
            await self.command(self.seller, f"sell {order} --post-only")
            await self.command(self.buyer, f"buy {order} --ioc")
            await self.command(self.seller, "cancel --all")
            await self.command(self.seller, f"withdraw {number}.25 USDC")
