"""Following the feed between a bot's calls, so that it misses nothing while it is busy."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence
from contextlib import suppress
from itertools import islice

import ccxt
from ccxt.async_support.base.ws.cache import ArrayCacheBySymbolById

from ..errors import Refused, Unavailable, WalletError
from ..schemas import OrdersReport
from . import account, structures
from .async_support import veilmarket
from .base import CLOCKS_DIFFER_MS, Structure, class_of

# Past this, a stream stops reading its feed until the bot has caught up.
UNREAD_MAX = 10_000
# The feed says nothing of an order that never opens, so one that is on its way is asked about.
RECHECK_SECONDS = 1
GAP = (
    "veilmarket: watch_orders may have missed orders that opened and ended, without trading, "
    "while it was cut off; it goes on with all others"
)


class Follower(ABC):
    """Reads a feed in a task of its own."""

    def __init__(self, exchange: veilmarket) -> None:
        self.exchange = exchange
        self.has_news = asyncio.Event()
        self._task: asyncio.Task[Exception] | None = None

    def start(self) -> asyncio.Task[Exception]:
        if not self._task or self._task.done():
            self._task = asyncio.create_task(self._run())
            self._task.add_done_callback(lambda _: self.note_end())
        return self._task

    @abstractmethod
    async def follow(self) -> None:
        """Goes on until the feed fails. The next run starts with what was missed meanwhile."""

    def note_end(self) -> None:
        self.has_news.set()

    async def wait(self, task: asyncio.Task[Exception]) -> None:
        """Waits for news, or raises what has ended `task`."""
        if task.cancelled():
            raise ccxt.ExchangeClosedByUser("veilmarket: the exchange was closed")
        if task.done():
            raise task.result()
        self.has_news.clear()
        await self.has_news.wait()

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


class Stream(Follower):
    """Keeps updates until its one reader takes them."""

    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        super().__init__(exchange)
        self.symbols = symbols
        # The next read raises this, once.
        self.loss: Exception | None = None
        self._unread: dict[str, Structure] = {}
        self._was_read = asyncio.Event()

    @abstractmethod
    def cache(self, update: Structure) -> None:
        """Puts an update where CCXT keeps the latest of its kind, as some bots read it there."""

    async def publish(self, key: str, update: Structure) -> None:
        """An update takes the place of an unread one with the same key."""
        if self.symbols and update["symbol"] not in self.symbols:
            return
        self.cache(update)
        self._unread[key] = update
        self.has_news.set()
        while len(self._unread) >= UNREAD_MAX:
            self._was_read.clear()
            await self._was_read.wait()

    async def read(self, limit: int | None = None) -> list[Structure]:
        """Waits for updates. They are taken only as it returns, so cancelling it loses none."""
        task = self.start()
        while not self._unread and not self.loss:
            await self.wait(task)
        if loss := self.loss:
            self.loss = None
            raise loss
        self._was_read.set()
        return [self._unread.pop(key) for key in list(islice(self._unread, limit))]


class Events(Stream):
    """A stream of all that happens from its first call on."""

    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        super().__init__(exchange, symbols)
        self.since: int = exchange.milliseconds() - CLOCKS_DIFFER_MS
        # It is set once the stream knows where it stands, or has failed to find out.
        self.has_begun = asyncio.Event()
        # After such a failure, only their times tell the new events from the old.
        self.is_late = False

    def note_end(self) -> None:
        super().note_end()
        self.is_late |= not self.has_begun.is_set()
        self.has_begun.set()


class Trades(Events):
    sequence: int | None = None

    def cache(self, update: Structure) -> None:
        if self.exchange.myTrades is None:
            limit = self.exchange.options.get("tradesLimit", 1000)
            self.exchange.myTrades = ArrayCacheBySymbolById(limit)
        self.exchange.myTrades.append(dict(update))

    async def follow(self) -> None:
        after = (self.sequence or 0) if self.is_late else self.sequence
        async with self.exchange.wallet().feed(after=after, quiet=True) as feed:
            async for message in feed:
                if message["type"] == "status":
                    self.sequence = message["last_fill"]
                    self.has_begun.set()
                elif message["type"] == "fill":
                    self.sequence = message["sequence"]
                    if not self.is_late or structures.latest_time(message) >= self.since:
                        trade = structures.trade(self.exchange, message)
                        await self.publish(str(self.sequence), trade)


def has_ended(order: Structure) -> bool:
    return order["status"] not in ("open", "suspended")


def progress(order: Structure) -> tuple[bool, float]:
    return has_ended(order), float(order["filled"])


class Orders(Events):
    def __init__(self, exchange: veilmarket, symbols: Sequence[str]) -> None:
        super().__init__(exchange, symbols)
        # Those that had ended when the stream began. Only the feed can tell that one of them is news.
        self.past: set[str] | None = None
        # The number of the last fill that the feed has told of.
        self.sequence: int | None = None
        # The latest orders, as they were last published.
        self.told: dict[str, Structure] = {}
        # Those of them that were listed on their way, and have not been heard of since.
        self.unconfirmed: set[str] = set()
        self.recheck_at = 0.0
        # More orders may have ended unheard than the wallet lists.
        self.has_gap = False

    def cache(self, update: Structure) -> None:
        if self.exchange.orders is None:
            limit = self.exchange.options.get("ordersLimit", 1000)
            self.exchange.orders = ArrayCacheBySymbolById(limit)
        self.exchange.orders.append(dict(update))

    async def follow(self) -> None:
        async with self.exchange.wallet().feed(quiet=True) as feed:
            opened = self.exchange.milliseconds() - CLOCKS_DIFFER_MS
            if self.past is None:
                self.past = await self.find_past()
                self.has_begun.set()
            await self.catch_up(self.past)
            self.since = opened
            while True:
                try:
                    async with asyncio.timeout_at(self.recheck_at if self.unconfirmed else None):
                        message = await anext(feed)
                except TimeoutError:
                    await self.recheck()
                    continue
                if message["type"] == "order":
                    await self.note(structures.order(self.exchange, message))
                elif message["type"] == "status":
                    self.sequence = message["last_fill"]
                elif message["type"] == "fill":
                    self.sequence = message["sequence"]

    async def find_past(self) -> set[str]:
        # A stale list will do, as what it has as ended stays so.
        report = await self.exchange.wallet().orders(all=True, quotes=False)
        rows = [row for row in report["orders"] if row["status"] in structures.ENDINGS]
        if not self.is_late:
            return {row["id"] for row in rows}
        self.has_gap = account.is_cut(report, self.since)
        old = [
            it for it in rows if (self.exchange.parse8601(it.get("created_at")) or 0) < self.since
        ]
        return {row["id"] for row in old} - (await self.find_changed()).keys()

    async def find_changed(self) -> dict[str, None]:
        """The orders that the bot takes for open, and those that have traded unheard."""
        known = self.exchange.known_orders.values()
        ids = dict.fromkeys(row["id"] for row in known if row["status"] not in structures.ENDINGS)
        after, has_more = self.sequence or 0, True
        while has_more:
            page = await self.exchange.wallet().fills(after)
            after, has_more = after + len(page["fills"]), page["more"]
            for fill in page["fills"]:
                is_new = self.sequence is not None or structures.latest_time(fill) >= self.since
                if is_new and (order := fill.get("order")) and fill.get("name") is None:
                    ids[order] = None
        return ids

    async def recheck(self) -> None:
        for id in list(self.unconfirmed):
            # An outage says nothing of the order, and the feed goes on.
            with suppress(Unavailable):
                await self.look_up(id)
        self.recheck_at = asyncio.get_running_loop().time() + RECHECK_SECONDS

    async def look_up(self, id: str) -> None:
        try:
            await self.note(structures.order(self.exchange, await self.exchange.wallet().order(id)))
        except WalletError as error:
            if class_of(error) is not ccxt.OrderNotFound or id not in self.told:
                raise
            # It was listed on its way, and never opened. A repeat of its call may yet open it.
            self.unconfirmed.discard(id)
            await self.publish(id, {**self.told.pop(id), "status": "rejected"})

    async def catch_up(self, past: set[str]) -> None:
        report = await account.current_orders(self.exchange, all=True)
        self.has_gap |= account.is_cut(report, self.since) and not self.overlaps(report, past)
        listed = {row["id"] for row in report["orders"]}
        for id in [id for id, order in self.told.items() if not has_ended(order)]:
            if id not in listed:
                await self.look_up(id)
        for id in await self.find_changed() if self.has_gap else ():
            if id not in listed and id not in self.told and id not in past:
                # The wallet may not know the terms of another folder's order.
                with suppress(Refused):
                    await self.look_up(id)
        for row in report["orders"]:
            if row["id"] in self.told or row["id"] not in past:
                await self.note(structures.order(self.exchange, row))
        if self.has_gap:
            self.has_gap, self.loss = False, ccxt.InvalidNonce(GAP)
            self.has_news.set()

    def overlaps(self, report: OrdersReport, past: set[str]) -> bool:
        """Orders are listed as they have ended, so none is missing after one that was known to have."""
        ids = (row["id"] for row in report["orders"])
        return any(id in past or (id in self.told and has_ended(self.told[id])) for id in ids)

    async def note(self, order: Structure) -> None:
        """The feed can be behind the list, so only a step forward, a suspension or its end is news."""
        id = order["id"]
        is_unconfirmed = order["info"]["status"] == "unknown"
        if is_unconfirmed and not (id in self.told and has_ended(self.told[id])):
            self.unconfirmed.add(id)
        else:
            self.unconfirmed.discard(id)
        if old := self.told.get(id):
            is_same = has_ended(old) or order["status"] == old["status"]
            if progress(order) < progress(old) or (progress(order) == progress(old) and is_same):
                return
        self.told.pop(id, None)
        self.told[id] = order
        if len(self.told) > UNREAD_MAX:
            self.told.pop(next((id for id, it in self.told.items() if has_ended(it)), ""), None)
        await self.publish(id, dict(order))


class Balances(Stream):
    amounts: list[Structure] | None = None

    def cache(self, update: Structure) -> None:
        self.exchange.balance = update

    def note_end(self) -> None:
        super().note_end()
        # A balance from before a failure is no longer current.
        if self._unread.pop("balance", None):
            self.amounts = None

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
