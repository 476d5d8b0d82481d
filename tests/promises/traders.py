"""Traders on the command line. Each command has a request id, and some are killed midway."""

import asyncio
import itertools
import random
import time
from collections.abc import Iterator

import planted
from cluster import Cluster
from record import Event, is_settled

PATIENCE_SECONDS = 240
KILLED_SHARE = 0.3

request_numbers = itertools.count(1)


async def open_wallet(cluster: Cluster, name: str, funds: str) -> str:
    phrase: str = (await cluster.must(*cluster.wallet(name), "new"))["phrase"]
    funded = await cluster.must(*cluster.wallet(name), "fund", *funds.split(), 50, "FEE")
    cluster.record.add("funded", wallet=name, phrase=phrase, funds=funded["funds"])
    return phrase


async def attempt(cluster: Cluster, request: Event, kill_after: float = PATIENCE_SECONDS) -> Event:
    sent = time.time()
    words = [*cluster.wallet(request["wallet"]), *request["words"], "--request-id", request["id"]]
    answer = await cluster.run(*words, kill_after=kill_after)
    outcome: str = answer.body["outcome"] if answer.body else "unknown"
    return cluster.record.add(
        "command",
        request=request,
        sent=sent,
        outcome=outcome,
        exit_status=answer.status,
        answer=answer.body,
        errors=answer.errors,
    )


class Traders:
    """Wallets that have a token to themselves, so that each fill's other side is known."""

    def __init__(self, cluster: Cluster, token: str, seed: int) -> None:
        self.cluster = cluster
        self.token = token
        self.seller, self.buyer = f"seller-{token}", f"buyer-{token}"
        self.random = random.Random(f"{seed} {token}")

    async def fund(self) -> None:
        await asyncio.gather(
            open_wallet(self.cluster, self.seller, f"10000000 USDC 1000000 {self.token}"),
            open_wallet(self.cluster, self.buyer, "100000000 USDC"),
        )

    def rounds(self) -> Iterator[int]:
        return itertools.takewhile(lambda _: not self.cluster.stopping.is_set(), itertools.count(1))

    async def command(self, wallet: str, line: str) -> Event | None:
        """Runs a command until its outcome is known, and then once more. Gives a done's answer."""
        other = self.seller if wallet == self.buyer else self.buyer
        number = next(request_numbers)
        request = {"id": f"r{number}", "wallet": wallet, "other": other, "words": line.split()}
        if self.random.random() < KILLED_SHARE:
            await attempt(self.cluster, request, kill_after=self.random.uniform(0.05, 0.6))
        deadline = time.time() + PATIENCE_SECONDS
        while not is_settled(run := await attempt(self.cluster, request)):
            if time.time() > deadline:
                return None
            await asyncio.sleep(1)
        # After a failure, this is a new try.
        runs = run, await attempt(self.cluster, request)
        await asyncio.sleep(0.5)
        return next((it["answer"] for it in runs if it["outcome"] == "done"), None)


class Pair(Traders):
    """Swaps, orders and withdrawals. A rival races the seller for some offers."""

    async def fund(self) -> None:
        rival = open_wallet(self.cluster, f"rival-{self.token}", f"1000000 {self.token}")
        await asyncio.gather(super().fund(), rival)

    async def swap(self, number: int) -> None:
        file = f"offer-{self.token}-{number}.json"
        terms = f"--give {self.random.choice(planted.AMOUNTS)} USDC --get {number} {self.token}"
        if not await self.command(self.buyer, f"offer {terms} --out {file}"):
            return
        if number % 3 == 0:
            await self.command(self.buyer, f"revoke {file}")
        takers = [self.seller, f"rival-{self.token}"] if number % 3 == 1 else [self.seller]
        await asyncio.gather(*(self.command(taker, f"accept {file}") for taker in takers))

    async def trade(self) -> None:
        for number in self.rounds():
            await self.swap(number)
            order = f"{100 + number} {self.token}/USDC --price 3"
            await self.command(self.seller, f"sell {order} --post-only")
            await self.command(self.buyer, f"buy {order} --ioc")
            await self.command(self.seller, "cancel --all")
            await self.command(self.seller, f"withdraw {number}.25 USDC")


class Book(Traders):
    """Leaves orders resting through the faults, cancels every other, and at last buys them all."""

    async def trade(self) -> None:
        market, prices = f"{self.token}/USDC", self.random.sample(range(100, 1000), 900)
        for number in self.rounds():
            order = await self.command(self.seller, f"sell 1 {market} --price {prices[number]}")
            await asyncio.sleep(3)
            if order and number % 2:
                await self.command(self.seller, f"cancel {order['id']}")
        await self.cluster.recovers()
        listing = (*self.cluster.wallet(self.seller), "orders")
        # An order whose cancel a power cut had lost would now be open, which the check would find.
        for order in (await self.cluster.must(*listing))["orders"]:
            if order["status"] == "suspended":
                await self.cluster.must(*listing, "--resume", order["id"])
        orders = await self.cluster.must(*listing)
        sweep = await self.command(self.buyer, f"buy 900 {market} --price 1000 --ioc --fills 900")
        self.cluster.record.add("book", wallet=self.seller, **orders, sweep=sweep)


class Sleeper(Traders):
    """Has one order that rests until a power cut, and tries to buy it before and after a resume."""

    async def fund(self) -> None:
        await super().fund()
        await self.command(self.seller, f"sell 1 {self.token}/USDC --price 5")

    async def look(self) -> Event:
        orders = await self.cluster.must(*self.cluster.wallet(self.seller), "orders")
        bought = await self.command(self.buyer, f"buy 1 {self.token}/USDC --price 5 --ioc")
        statuses = [order["status"] for order in orders["orders"]]
        return {"statuses": statuses, "filled": bought and bought["filled"]}

    async def wake(self) -> None:
        before = await self.look()
        orders = (*self.cluster.wallet(self.seller), "orders")
        (order,) = (await self.cluster.must(*orders))["orders"]
        await self.cluster.must(*orders, "--resume", order["id"])
        self.cluster.record.add("resumed", before=before, after=await self.look())


class Leavers(Traders):
    """One wallet after another deposits in parts, and leaves. Every other exit is forced."""

    async def trade(self) -> None:
        for number in self.rounds():
            wallet = f"leaver-{number}"
            phrase = (await self.cluster.must(*self.cluster.wallet(wallet), "new"))["phrase"]
            await self.command(wallet, f"faucet 1000 {self.token}")
            for amount in range(1, 6):
                await self.command(wallet, f"deposit {amount} {self.token}")
            await self.command(wallet, f"deposit 6 {self.token} --wait")
            await self.command(wallet, "exit --wait --force" if number % 2 else "exit --wait")
            self.cluster.record.add("left", wallet=wallet, phrase=phrase, token=self.token)
