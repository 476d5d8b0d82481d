"""Following the feed between a bot's calls, so that it misses nothing while it is busy."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence
from itertools import islice

import ccxt

from . import account, structures
from .async_support import veilmarket
from .base import Structure

# Past this, a stream stops reading its feed until the bot has caught up.
UNREAD_MAX = 10_000


class Stream(ABC):
    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        self.exchange = exchange
        self.symbols = symbols
        self._unread: dict[str, Structure] = {}
        self._has_news = asyncio.Event()
        self._was_read = asyncio.Event()
        self._task: asyncio.Task[Exception] | None = None

    @abstractmethod
    async def follow(self) -> None:
        """Publishes until the feed fails. The next run starts with what was missed meanwhile."""

    async def publish(self, key: str, update: Structure) -> None:
        """An update takes the place of an unread one with the same key."""
        if self.symbols and update["symbol"] not in self.symbols:
            return
        self._unread[key] = update
        self._has_news.set()
        while len(self._unread) >= UNREAD_MAX:
            self._was_read.clear()
            await self._was_read.wait()

    async def read(self, limit: int | None = None) -> list[Structure]:
        """Waits for updates. They are taken only as it returns, so cancelling it loses none."""
        if not self._task or self._task.done():
            self._task = asyncio.create_task(self._run())
            self._task.add_done_callback(lambda _: self._has_news.set())
        task = self._task
        while not self._unread:
            if task.cancelled():
                raise ccxt.ExchangeClosedByUser("veilmarket: the exchange was closed")
            if task.done():
                raise task.result()
            self._has_news.clear()
            await self._has_news.wait()
        self._was_read.set()
        return [self._unread.pop(key) for key in list(islice(self._unread, limit))]

    async def close(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def _run(self) -> Exception:
        """Returns its failure, as asyncio would log one that no reader comes for."""
        try:
            await self.follow()
        except Exception as error:  # noqa: BLE001
            return error
        raise AssertionError("a feed ends only by failing")


class Tickers(Stream):
    async def follow(self) -> None:
        try:
            await self._follow_prices()
        finally:
            # A price from before a break is no longer current.
            self._unread.clear()

    async def _follow_prices(self) -> None:
        async with self.exchange.wallet().feed(self.symbols, quiet=True) as feed:
            async for message in feed:
                if message["type"] == "prices":
                    await self.publish(message["market"], structures.ticker(self.exchange, message))
                elif message["type"] == "status" and not message["exchange"]:
                    raise ccxt.ExchangeNotAvailable("veilmarket: an exchange is out of reach")


class Books(Tickers):
    """A bot may watch both a ticker and its book, and each must get every change."""


class Trades(Stream):
    sequence: int | None = None

    async def follow(self) -> None:
        wallet = self.exchange.wallet()
        if self.sequence is None:
            self.sequence = (await wallet.fills(limit=0))["last"]
        async with wallet.feed(after=self.sequence, quiet=True) as feed:
            async for message in feed:
                if message["type"] == "fill":
                    self.sequence = message["sequence"]
                    await self.publish(str(self.sequence), structures.trade(self.exchange, message))


class Orders(Stream):
    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        super().__init__(exchange, symbols)
        self.has_started = False
        # How far each of the latest orders is known to have come: whether it has ended, and its fills.
        self.progress: dict[str, tuple[bool, float]] = {}

    async def follow(self) -> None:
        async with self.exchange.wallet().feed(quiet=True) as feed:
            orders = await account.listed(self.exchange, all=True)
            # The list has only the orders that have ended lately.
            were_open = {id for id, (has_ended, _) in self.progress.items() if not has_ended}
            for id in were_open - {order["id"] for order in orders}:
                orders.append(await account.fetch_order(self.exchange, id))
            for order in orders:
                await self.note(order)
            self.has_started = True
            async for message in feed:
                if message["type"] == "order":
                    await self.note(structures.order(self.exchange, message))

    async def note(self, order: Structure) -> None:
        """The feed can be behind the list, so only a step forward is news."""
        has_ended = order["status"] != "open"
        progress = (has_ended, float(order["filled"]))
        if progress <= self.progress.get(order["id"], (False, -1)):
            return
        self.progress.pop(order["id"], None)
        self.progress[order["id"]] = progress
        if len(self.progress) > UNREAD_MAX:
            self.progress.pop(
                next((id for id, (ended, _) in self.progress.items() if ended), ""), None
            )
        if self.has_started or not has_ended:
            await self.publish(order["id"], order)


class Balances(Stream):
    amounts: list[Structure] | None = None

    async def follow(self) -> None:
        async with self.exchange.wallet().feed(quiet=True) as feed:
            is_stale = asyncio.Event()

            async def listen() -> None:
                try:
                    async for _ in feed:
                        is_stale.set()
                finally:
                    is_stale.set()

            # Any message may mean another balance, and one reading covers all that came before it.
            listening = asyncio.create_task(listen())
            try:
                while await is_stale.wait() and not listening.done():
                    is_stale.clear()
                    balance = await account.fetch_balance(self.exchange)
                    if self.amounts != [balance["free"], balance["total"]]:
                        self.amounts = [balance["free"], balance["total"]]
                        await self.publish("balance", balance)
                await listening
            finally:
                listening.cancel()
