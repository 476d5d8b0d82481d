"""Following the feed between a bot's calls, so that it misses nothing while it is busy."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence
from contextlib import suppress
from itertools import islice
from typing import Any

import ccxt
from ccxt.async_support.base.ws.cache import ArrayCacheBySymbolById

from ..errors import Unavailable, WalletError
from . import account, structures
from .async_support import veilmarket
from .base import Structure, class_of

# Past this, a stream stops reading its feed until the bot has caught up.
UNREAD_MAX = 10_000
# The feed says nothing of an order that never opens, so one that is on its way is asked about.
RECHECK_SECONDS = 1


class Stream(ABC):
    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        self.exchange = exchange
        self.symbols = symbols
        self._unread: dict[str, Structure] = {}
        self._has_news = asyncio.Event()
        self._was_read = asyncio.Event()
        self._task: asyncio.Task[Exception] | None = None

    def start(self) -> asyncio.Task[Exception]:
        if not self._task or self._task.done():
            self._task = asyncio.create_task(self._run())
            self._task.add_done_callback(lambda _: self._has_news.set())
        return self._task

    @abstractmethod
    async def follow(self) -> None:
        """Publishes until the feed fails. The next run starts with what was missed meanwhile."""

    @abstractmethod
    def cache(self, update: Structure) -> None:
        """Puts an update where CCXT keeps the latest of its kind, as some bots read it there."""

    async def publish(self, key: str, update: Structure) -> None:
        """An update takes the place of an unread one with the same key."""
        if self.symbols and update["symbol"] not in self.symbols:
            return
        self.cache(update)
        self._unread[key] = update
        self._has_news.set()
        while len(self._unread) >= UNREAD_MAX:
            self._was_read.clear()
            await self._was_read.wait()

    async def read(self, limit: int | None = None) -> list[Structure]:
        """Waits for updates. They are taken only as it returns, so cancelling it loses none."""
        task = self.start()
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
    def cache(self, update: Structure) -> None:
        self.exchange.tickers[update["symbol"]] = self.exchange.bidsasks[update["symbol"]] = update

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
                    await self._confirm_prices()

    async def _confirm_prices(self) -> None:
        """Fails if one of these markets is on an exchange that is out of reach."""
        unread, self._unread = self._unread, {}
        for symbol in self.symbols:
            await self.exchange.wallet().book(symbol)
        for key, ticker in unread.items():
            await self.publish(key, ticker)


class Books(Tickers):
    """A bot may watch both a ticker and its book, and each must get every change."""

    def cache(self, update: Structure) -> None:
        self.exchange.orderbooks[update["symbol"]] = structures.order_book(update)


class Events(Stream):
    """A stream of what happens from the moment when it first knows where it stands."""

    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        super().__init__(exchange, symbols)
        self._opened: asyncio.Future[None] = asyncio.Future()

    def begin(self) -> None:
        """Call it once a later run could find all that happens from now on."""
        if not self._opened.done():
            self._opened.set_result(None)

    async def opening(self) -> None:
        """Waits until that moment, or until the stream has failed once more."""
        if self._task and not self._task.cancelled() and not self._opened.done():
            ends: list[asyncio.Future[Any]] = [self._opened, self.start()]
            await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)


class Trades(Events):
    sequence: int | None = None

    def cache(self, update: Structure) -> None:
        if self.exchange.myTrades is None:
            limit = self.exchange.options.get("tradesLimit", 1000)
            self.exchange.myTrades = ArrayCacheBySymbolById(limit)
        self.exchange.myTrades.append(dict(update))

    async def follow(self) -> None:
        async with self.exchange.wallet().feed(after=self.sequence, quiet=True) as feed:
            async for message in feed:
                if message["type"] == "status":
                    self.sequence = message["last_fill"]
                    self.begin()
                elif message["type"] == "fill":
                    self.sequence = message["sequence"]
                    await self.publish(str(self.sequence), structures.trade(self.exchange, message))


def has_ended(order: Structure) -> bool:
    return bool(order["status"] != "open")


def progress(order: Structure) -> tuple[bool, float]:
    return has_ended(order), float(order["filled"])


class Orders(Events):
    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        super().__init__(exchange, symbols)
        # Those that had ended when the stream began. Only the feed can tell that one of them is news.
        self.past: set[str] = set()
        # The latest orders, as they were last published.
        self.told: dict[str, Structure] = {}
        # Those of them that were listed on their way, and have not been heard of since.
        self.unconfirmed: set[str] = set()
        self.recheck_at = 0.0

    def cache(self, update: Structure) -> None:
        if self.exchange.orders is None:
            limit = self.exchange.options.get("ordersLimit", 1000)
            self.exchange.orders = ArrayCacheBySymbolById(limit)
        self.exchange.orders.append(dict(update))

    async def follow(self) -> None:
        async with self.exchange.wallet().feed(quiet=True) as feed:
            if not self._opened.done():
                # A stale list will do, as what it has as ended stays so.
                rows = (await self.exchange.wallet().orders(all=True))["orders"]
                self.past = {row["id"] for row in rows if row["status"] in structures.ENDINGS}
                self.begin()
            await self.catch_up()
            while True:
                try:
                    async with asyncio.timeout_at(self.recheck_at if self.unconfirmed else None):
                        message = await anext(feed)
                except TimeoutError:
                    await self.recheck()
                    continue
                if message["type"] == "order":
                    await self.note(structures.order(self.exchange, message))

    async def recheck(self) -> None:
        for id in list(self.unconfirmed):
            # An outage says nothing of the order, and the feed goes on.
            with suppress(Unavailable):
                await self.look_up(id)
        self.recheck_at = asyncio.get_running_loop().time() + RECHECK_SECONDS

    async def look_up(self, id: str) -> None:
        try:
            await self.note(await account.fetch_order(self.exchange, id))
        except WalletError as error:
            if class_of(error) is not ccxt.OrderNotFound:
                raise
            # It was listed on its way, and never opened. A repeat of its call may yet open it.
            self.unconfirmed.discard(id)
            await self.publish(id, {**self.told.pop(id), "status": "rejected"})

    async def catch_up(self) -> None:
        orders = await account.listed(self.exchange, all=True)
        # The list has only the orders that have ended lately.
        were_open = {id for id, order in self.told.items() if not has_ended(order)}
        for id in were_open - {order["id"] for order in orders}:
            await self.look_up(id)
        for order in orders:
            if order["id"] in self.told or order["id"] not in self.past:
                await self.note(order)

    async def note(self, order: Structure) -> None:
        """The feed can be behind the list, so only a step forward is news."""
        id = order["id"]
        is_unconfirmed = order["info"]["status"] == "unknown"
        if is_unconfirmed and not (id in self.told and has_ended(self.told[id])):
            self.unconfirmed.add(id)
        else:
            self.unconfirmed.discard(id)
        if id in self.told and progress(order) <= progress(self.told[id]):
            return
        self.told.pop(id, None)
        self.told[id] = order
        if len(self.told) > UNREAD_MAX:
            self.told.pop(next((id for id, old in self.told.items() if has_ended(old)), ""), None)
        await self.publish(id, dict(order))


class Balances(Stream):
    amounts: list[Structure] | None = None

    def cache(self, update: Structure) -> None:
        self.exchange.balance = update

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
