"""The latest prices of all the markets that a bot watches, from one feed."""

import asyncio
from collections import OrderedDict
from collections.abc import Hashable, Sequence
from contextlib import suppress
from typing import NamedTuple

from ..errors import Unavailable
from . import structures
from .async_support import veilmarket
from .base import Structure
from .streams import Follower

# A price that has waited this long has others behind it. A new feed starts with the latest.
BEHIND_MS = 1000
# A reader that is forgotten only gets the current prices once more.
READERS_REMEMBERED = 10_000
SHOWN = ("bid", "ask", "bidVolume", "askVolume")


class Latest(NamedTuple):
    change: int
    home: str | None
    ticker: Structure


class Prices(Follower):
    def __init__(self, exchange: veilmarket) -> None:
        super().__init__(exchange)
        self._watched: set[str] = set()
        self._latest: dict[str, Latest] = {}
        self._changes = 0
        # The last change that each reader has had.
        self._readers: OrderedDict[Hashable, int] = OrderedDict()
        self._feed_life: asyncio.Timeout | None = None

    async def read(self, purpose: str, symbols: Sequence[str]) -> dict[str, Structure]:
        """Waits for changes. Each `purpose`, with each set of symbols, gets them for itself."""
        await self._add(symbols)
        task, reader = self.start(), (purpose, frozenset(symbols))
        while True:
            had = self._readers.get(reader, 0)
            known = [self._latest[symbol] for symbol in symbols if symbol in self._latest]
            if news := {it.ticker["symbol"]: it.ticker for it in known if it.change > had}:
                break
            await self.wait(task)
            if not task.done() and not self._watched.issuperset(symbols):
                raise Unavailable("the exchange is out of reach")
        self._readers[reader] = self._changes
        self._readers.move_to_end(reader)
        if len(self._readers) > READERS_REMEMBERED:
            self._readers.popitem(last=False)
        return news

    async def _add(self, symbols: Sequence[str]) -> None:
        has_added = False
        try:
            while new := next((it for it in symbols if it not in self._watched), None):
                # A market whose exchange is out of reach would keep the feed from opening for all.
                await self.exchange.wallet().book(new)
                self._watched.add(new)
                has_added = True
        finally:
            if has_added and self._feed_life and not self._feed_life.expired():
                self._feed_life.reschedule(0)

    async def follow(self) -> None:
        try:
            while True:
                with suppress(TimeoutError):
                    async with asyncio.timeout(None) as self._feed_life:
                        await self._follow_until_behind()
        finally:
            # A price from before a failure is no longer current.
            self._feed_life, self._watched, self._latest = None, set(), {}

    async def _follow_until_behind(self) -> None:
        async with self.exchange.wallet().feed(sorted(self._watched), quiet=True) as feed:
            opened = self.exchange.milliseconds()
            async for message in feed:
                if message["type"] == "status":
                    self._drop(message["silent_exchanges"])
                elif message["type"] == "prices" and message["market"] in self._watched:
                    time = self.exchange.parse8601(message.get("time"))
                    # A new feed always gets its turn, so clocks that disagree cannot starve a bot.
                    if time and self.exchange.milliseconds() - max(time, opened) > BEHIND_MS:
                        return
                    ticker = structures.ticker(self.exchange, message, time)
                    self._note(ticker, message.get("exchange"))

    def _note(self, ticker: Structure, home: str | None) -> None:
        symbol, change = ticker["symbol"], self._changes + 1
        last = self._latest.get(symbol)
        if last and all(last.ticker[field] == ticker[field] for field in SHOWN):
            change = last.change
        self._changes = max(self._changes, change)
        self._latest[symbol] = Latest(change, home, ticker)
        self.exchange.tickers[symbol] = self.exchange.bidsasks[symbol] = ticker
        self.exchange.orderbooks[symbol] = structures.order_book(self.exchange, ticker)
        self.has_news.set()

    def _drop(self, silent_exchanges: Sequence[str]) -> None:
        for symbol in [it for it, last in self._latest.items() if last.home in silent_exchanges]:
            del self._latest[symbol]
            self._watched.discard(symbol)
        self.has_news.set()
