"""Where each market's trades are in the wallet's record, so that a call reads only those that it gives.

A fill can be found late, so times do not rise with the fills' numbers, and no search of the record
could find a time. The index takes about 32 bytes for each fill that it has read.
"""

from array import array
from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterable, Iterator, Sequence

from ccxt.base.exchange import BaseExchange

from ..client import Client
from ..errors import Unavailable
from ..schemas import NumberedFill

FILLS_IN_PAGE = 1000
# It is quicker to read this many unwanted fills than to make another call.
SKIPPED_MAX = 50


class FillIndex:
    """It covers the fills after number `start`, up to number `end`."""

    def __init__(self, last: int) -> None:
        self.start = self.end = self._origin = last
        # The times of the fills on either side of the origin, going away from it.
        self._earlier, self._later = array("q"), array("q")
        # Each market's fills by their times, and those of all markets under `None`.
        self._markets: dict[str | None, array[int]] = {}
        self._unsorted: set[str | None] = set()

    def time_of(self, sequence: int) -> int:
        offset = sequence - self._origin
        return self._later[offset - 1] if offset > 0 else self._earlier[-offset]

    def count(self, market: str | None) -> int:
        return len(self._markets.get(market, ()))

    def by_time(self, market: str | None) -> Sequence[int]:
        if market in self._unsorted:
            self._unsorted.remove(market)
            self._markets[market] = array("q", sorted(self._markets[market], key=self._order))
        return self._markets.get(market, ())

    def between(self, market: str | None, start: int, end: int) -> Sequence[int]:
        """Those whose times are from `start` to just before `end`."""
        fills = self.by_time(market)
        first, stop = (bisect_left(fills, it, key=self.time_of) for it in (start, end))
        return fills[first:stop]

    def page(self, market: str | None, since: int, limit: int | None) -> Sequence[int]:
        """Those at `since`, the next `limit`, and any that share the last one's millisecond."""
        fills = self.by_time(market)
        stop = bisect_right(fills, since, key=self.time_of) + (limit or 0)
        if limit is not None and 0 < stop < len(fills):
            return self.between(market, since, self.time_of(fills[stop - 1]) + 1)
        return fills[bisect_left(fills, since, key=self.time_of) :]

    async def read_on(self, wallet: Client, last: int) -> None:
        while (after := self.end) < last:
            for fill in await read_page(wallet, after, min(FILLS_IN_PAGE, last - after)):
                # Another task may have read it meanwhile.
                if fill["sequence"] == self.end + 1:
                    self.end += 1
                    self._later.append(BaseExchange.parse8601(fill["time"]))
                    for market in None, fill["market"]:
                        fills = self._markets.setdefault(market, array("q"))
                        insort(fills, self.end, key=self._order)

    async def read_back(self, wallet: Client) -> None:
        """Reads one more page."""
        after = max(self.start - FILLS_IN_PAGE, 0)
        for fill in reversed(await read_page(wallet, after, self.start - after)):
            if fill["sequence"] == self.start:
                self._earlier.append(BaseExchange.parse8601(fill["time"]))
                for market in None, fill["market"]:
                    self._markets.setdefault(market, array("q")).append(self.start)
                    self._unsorted.add(market)
                self.start -= 1

    def _order(self, sequence: int) -> tuple[int, int]:
        return self.time_of(sequence), sequence


async def read_page(wallet: Client, after: int, count: int) -> list[NumberedFill]:
    fills = (await wallet.fills(after, count))["fills"]
    if len(fills) < count:
        raise Unavailable("another wallet directory is served at that address now")
    return fills


async def read_fills(wallet: Client, sequences: Iterable[int]) -> list[NumberedFill]:
    """The fills with these numbers, in the record's order."""
    wanted, found = set(sequences), []
    for first, last in runs(sorted(wanted)):
        found += await read_page(wallet, first - 1, last - first + 1)
    return [fill for fill in found if fill["sequence"] in wanted]


def runs(sequences: Sequence[int]) -> Iterator[tuple[int, int]]:
    """The first and last numbers of the pages that cover them."""
    first = 0
    for end in range(1, len(sequences) + 1):
        if (
            end == len(sequences)
            or sequences[end] > sequences[end - 1] + SKIPPED_MAX
            or sequences[end] >= sequences[first] + FILLS_IN_PAGE
        ):
            yield sequences[first], sequences[end - 1]
            first = end
