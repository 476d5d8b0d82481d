"""A stream that fails just after it has begun must miss nothing that happens from then on."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any, cast

import pytest

from veilmarket import Unavailable
from veilmarket.ccxt import pro
from veilmarket.ccxt.streams import Orders, Trades

FUNDS = {"asset": "A", "amount": "1"}


class Flaky:
    """A wallet whose feed closes once it has said all that there is, and whose reads fail while it is cut off."""

    def __init__(self) -> None:
        self.is_cut_off = True
        self.last_fill = 3
        self.ended = ["old"]

    @asynccontextmanager
    async def feed(self, after: int | None = None, quiet: bool = False) -> AsyncIterator[Any]:
        async def messages(start: int) -> AsyncIterator[dict[str, Any]]:
            yield {"type": "status", "last_fill": start}
            for sequence in range(start + 1, self.last_fill + 1):
                fill = {"type": "fill", "sequence": sequence, "time": "2027-01-01T00:00:00Z"}
                yield fill | {
                    "market": "A/B",
                    "side": "buy",
                    "base": FUNDS,
                    "quote": FUNDS,
                    "fee": FUNDS,
                }
            raise Unavailable("the feed has closed")

        yield messages(self.last_fill if after is None else after)

    async def fills(self, limit: int) -> dict[str, Any]:
        if self.is_cut_off:
            raise Unavailable("the wallet did not answer")
        return {"last": self.last_fill}

    async def orders(self, all: bool, request_id: str | None = None) -> dict[str, Any]:
        row = dict.fromkeys(["fok", "ioc", "post_only", "at_market"], False)
        terms = {"market": "A/B", "side": "buy", "amount": "1", "filled": "1", "value": "1"}
        rows = [
            {"id": id, "status": "filled", "fill_fees": FUNDS, **row, **terms} for id in self.ended
        ]
        return {"orders": rows if all else [], "up_to_date": not self.is_cut_off}


@pytest.mark.parametrize(("kind", "news"), [(Trades, "4"), (Orders, "new")])
def test_a_stream_whose_first_read_fails_misses_nothing(
    kind: type[Trades | Orders], news: str
) -> None:
    async def run() -> list[str]:
        wallet = Flaky()
        async with pro.veilmarket({"token": "any"}) as bot:
            cast(Any, bot).wallet = lambda: wallet
            stream = kind(bot, [])
            with pytest.raises(Unavailable):
                await stream.read()
            wallet.is_cut_off, wallet.last_fill, wallet.ended = False, 4, ["old", "new"]
            return [update["id"] for update in await stream.read()]

    assert asyncio.run(run()) == [news]
