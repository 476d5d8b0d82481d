"""Two makers' daemons on one phrase, and a taker who keeps testing whether their quotes stand.

A maker quotes in sessions, and each ends with one safety switch. Every session asks a higher
price than the last. So a fill's price names its session, and a quote that outlives its switch
is the first that the taker meets.
"""

import asyncio
import contextlib
import itertools
import json
import random
import time
import uuid
from collections.abc import AsyncIterator
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import aiohttp

from cluster import Cluster
from faults import frozen
from record import Event
from traders import PATIENCE_SECONDS, open_wallet

MARKETS = {"maker-0": "ETH/USDC", "maker-1": "BTC/USDC"}
SWITCHES = (
    "freeze the daemon",
    "kill the daemon",
    "hang the bot",
    "close the feed",
    "cancel",
    "let it expire",
    "stop calling",
)
# Of `expires` and of `cancel-after`, which leaves them a second to act.
TIMER = "4s"
QUOTING_SECONDS = 8
SWITCHED_SECONDS = 8


class NotServed(Exception):
    pass


@dataclass
class Daemon:
    process: asyncio.subprocess.Process
    http: aiohttp.ClientSession

    async def call(self, method: str, path: str, body: Event | None = None) -> Any:
        try:
            async with self.http.request(method, path, json=body) as response:
                return await response.json()
        except (aiohttp.ClientError, TimeoutError) as error:
            return {"outcome": "unknown", "error": {"message": repr(error)}}


@contextlib.asynccontextmanager
async def serve(cluster: Cluster, wallet: str) -> AsyncIterator[Daemon]:
    words = [*cluster.wallet(wallet), "serve", "--trade-only", "--listen", "127.0.0.1:0"]
    async with cluster.process(*words) as process:
        assert process.stdout and process.stderr
        errors = asyncio.create_task(process.stderr.read())
        line = await process.stdout.readline()
        if not line:
            raise NotServed((await errors).decode())
        started = json.loads(line)
        headers = {"Authorization": f"Bearer {started['token']}"}
        timeout = aiohttp.ClientTimeout(60)
        async with aiohttp.ClientSession(started["url"], headers=headers, timeout=timeout) as http:
            yield Daemon(process, http)


async def fund(cluster: Cluster) -> None:
    phrase, _ = await asyncio.gather(
        open_wallet(cluster, "maker-0", "1000 ETH 1000 BTC"),
        open_wallet(cluster, "taker", "1000000 USDC"),
    )
    await cluster.must(*cluster.wallet("maker-1"), "restore", text=phrase)


class Maker:
    def __init__(self, cluster: Cluster, wallet: str, first_switch: int) -> None:
        self.cluster = cluster
        self.wallet = wallet
        self.market = MARKETS[wallet]
        self.switches = itertools.islice(itertools.cycle(SWITCHES), first_switch, None)
        self.prices = itertools.count(2000)
        self.sequence = 0

    async def follow(self, feed: aiohttp.ClientWebSocketResponse) -> None:
        async for message in feed:
            if message.type != aiohttp.WSMsgType.TEXT:
                return
            news = message.json()
            if news["type"] == "fill":
                self.sequence = news["sequence"]
                self.cluster.record.add("fill", wallet=self.wallet, fill=news)
            elif news["type"] != "final":
                self.cluster.record.add("news", wallet=self.wallet, news=news)

    async def quote(self, daemon: Daemon, price: int, switch: str) -> None:
        ask = {"name": f"at {price}", "market": self.market, "side": "sell", "amount": "1"}
        if switch == "let it expire":
            ask["expires"] = TIMER
        elif switch == "stop calling":
            armed = await daemon.call("POST", "/cancel-after", {"after": TIMER})
            self.cluster.record.add("armed", wallet=self.wallet, answer=armed)
            if "error" in armed:
                return
        call = {"request_id": str(uuid.uuid4()), "set": [ask | {"price": str(price)}]}
        sent = time.time()
        answer = await daemon.call("POST", "/quotes", call)
        self.cluster.record.add("quote", wallet=self.wallet, price=price, sent=sent, answer=answer)

    async def cancel(self, daemon: Daemon) -> None:
        while True:
            answer = await daemon.call("DELETE", "/quotes")
            self.cluster.record.add("cancel", wallet=self.wallet, answer=answer)
            if "error" not in answer:
                return
            await asyncio.sleep(0.2)

    async def session(self, daemon: Daemon) -> None:
        price, switch = next(self.prices), next(self.switches)

        def thrown() -> None:
            self.cluster.record.add("switch", market=self.market, price=price, switch=switch)

        path = f"/feed?quiet=true&cancel_on_disconnect=true&after={self.sequence}"
        async with daemon.http.ws_connect(path) as feed, asyncio.TaskGroup() as tasks:
            following = tasks.create_task(self.follow(feed))
            until = time.time() + QUOTING_SECONDS
            while time.time() < until and not following.done():
                await self.quote(daemon, price, switch)
                await asyncio.sleep(0.4)
            if switch == "freeze the daemon":
                with frozen(daemon.process.pid):
                    thrown()
                    # This call is on its way when the switch fires, so it must be refused.
                    late_call = tasks.create_task(self.quote(daemon, price, switch))
                    await asyncio.sleep(SWITCHED_SECONDS)
                await late_call
                await asyncio.sleep(3)
            else:
                if switch == "kill the daemon":
                    daemon.process.kill()
                elif switch == "cancel":
                    await self.cancel(daemon)
                elif switch in ("hang the bot", "close the feed"):
                    following.cancel()
                    if switch == "close the feed":
                        await feed.close()
                thrown()
                await asyncio.sleep(SWITCHED_SECONDS)
            following.cancel()

    async def try_session(self, daemon: Daemon) -> None:
        try:
            await self.session(daemon)
        except aiohttp.WSServerHandshakeError as error:
            # A feed cannot guard quotes while the exchange is out of reach.
            if error.status not in (503, 504):
                raise
            await asyncio.sleep(0.5)

    async def trade(self) -> None:
        while not self.cluster.stopping.is_set():
            try:
                async with serve(self.cluster, self.wallet) as daemon:
                    while daemon.process.returncode is None and not self.cluster.stopping.is_set():
                        await self.try_session(daemon)
            except NotServed as error:
                # A daemon may need the ledger to start.
                self.cluster.record.add("not served", wallet=self.wallet, errors=str(error))
                await asyncio.sleep(1)

    async def reconcile(self) -> None:
        """Follows the manual's steps after a gap, and then reads the fills again from the first."""
        async with (
            serve(self.cluster, self.wallet) as daemon,
            daemon.http.ws_connect(f"/feed?after={self.sequence}") as feed,
        ):
            following = asyncio.create_task(self.follow(feed))
            for _ in range(PATIENCE_SECONDS):
                page = await daemon.call("GET", f"/fills?after={self.sequence}")
                if page.get("up_to_date") and not page["fills"]:
                    break
                await asyncio.sleep(1)
            following.cancel()
            fills: list[Event] = []
            while (page := await daemon.call("GET", f"/fills?after={len(fills)}"))["fills"]:
                fills += page["fills"]
            self.cluster.record.add(
                "pages", wallet=self.wallet, fills=fills, up_to_date=page["up_to_date"]
            )


class Taker:
    """Keeps buying through a daemon that is killed now and then, often with orders on their way."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.daemon: Daemon | None = None
        self.sending = asyncio.Event()

    async def order(self, market: str, number: int) -> None:
        """Sends an order until its outcome is known."""
        amount = str(Decimal(100_000 + number).scaleb(-8))
        words = ["buy", amount, market]
        request = {
            "id": f"{market} {number}",
            "wallet": "taker",
            "other": "maker-0",
            "words": words,
        }
        order = {"market": market, "side": "buy", "amount": amount, "price": "3000", "ioc": True}
        deadline, outcome = time.time() + PATIENCE_SECONDS, "unknown"
        while outcome not in ("done", "refused") and time.time() < deadline:
            if self.daemon:
                sent = time.time()
                self.sending.set()
                call = order | {"request_id": request["id"]}
                answer = await self.daemon.call("POST", "/orders", call)
                outcome = answer["outcome"]
                self.cluster.record.add(
                    "command", request=request, sent=sent, outcome=outcome, answer=answer
                )
            await asyncio.sleep(0.25)

    async def buy(self, market: str) -> None:
        for number in itertools.count(1):
            if self.cluster.stopping.is_set():
                return
            await self.order(market, number)
            if number % 5 == 0:
                # Some of these were first answered by a daemon that has died since.
                await self.order(market, self.random.randint(max(1, number - 20), number))

    async def serve_and_kill(self) -> None:
        while True:
            with contextlib.suppress(NotServed):
                async with serve(self.cluster, "taker") as self.daemon:
                    await asyncio.sleep(self.random.uniform(10, 30))
                    self.sending.clear()
                    await self.sending.wait()
                    await asyncio.sleep(self.random.uniform(0, 0.03))
                    daemon, self.daemon = self.daemon, None
                    daemon.process.kill()
                    await daemon.process.wait()
            await asyncio.sleep(0.2)

    async def trade(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            serving = tasks.create_task(self.serve_and_kill())
            await asyncio.gather(*map(self.buy, MARKETS.values()))
            serving.cancel()
