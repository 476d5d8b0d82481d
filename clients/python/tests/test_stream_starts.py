"""A stream that fails just after it has begun must miss nothing that happens from then on."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any, cast

import ccxt
import pytest

from veilmarket import Refused, Unavailable
from veilmarket.ccxt import pro
from veilmarket.ccxt.streams import Orders, Trades

FUNDS = {"asset": "A", "amount": "1"}


class Flaky:
    """A wallet whose feed closes once it has said all that there is, and whose reads fail while it is cut off."""

    def __init__(self) -> None:
        self.is_cut_off = True
        self.last_fill = 3
        self.ended = ["old"]
        self.cut_at: str | None = None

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

    async def orders(
        self, all: bool = False, request_id: str | None = None, quotes: bool | None = None
    ) -> dict[str, Any]:
        assert (request_id, quotes) == (None, False)
        row = dict.fromkeys(["fok", "ioc", "post_only", "at_market"], False)
        terms = {"market": "A/B", "side": "buy", "amount": "1", "filled": "1", "value": "1"}
        rows = [
            {"id": id, "status": "filled", "fill_fees": FUNDS, **row, **terms} for id in self.ended
        ]
        return {
            "orders": rows if all else [],
            "cut_at": self.cut_at,
            "up_to_date": not self.is_cut_off,
        }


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


class Quiet(Flaky):
    """It lists an order on its way, which then never opens. Its feed stays open and says nothing."""

    @asynccontextmanager
    async def feed(self, after: int | None = None, quiet: bool = False) -> AsyncIterator[Any]:
        class Silence:
            async def __anext__(self) -> None:
                await asyncio.Event().wait()

        yield Silence()

    async def orders(
        self, all: bool = False, request_id: str | None = None, quotes: bool | None = None
    ) -> dict[str, Any]:
        rows = (await super().orders(all, request_id, quotes))["orders"]
        return {"orders": [row | {"status": "unknown"} for row in rows], "up_to_date": True}

    async def order(self, id: str) -> None:
        raise Refused("there is no such order", cast(Any, {"code": "order_not_found"}))


def test_an_order_that_never_opens_is_rejected_while_the_feed_stays_open() -> None:
    async def run() -> None:
        async with pro.veilmarket({"token": "any"}) as bot, asyncio.timeout(60):
            cast(Any, bot).wallet = Quiet
            stream = Orders(bot, [])
            while (await stream.read())[-1]["status"] != "rejected":
                pass
            await stream.close()

    asyncio.run(run())


class Forgetful(Flaky):
    """Its list has room for one order that has ended."""

    async def fills(self, after: int) -> dict[str, Any]:
        fills = [{"sequence": 4, "order": "traded", "name": None}]
        return {"fills": fills[: self.last_fill - after], "more": False}

    async def order(self, id: str) -> dict[str, Any]:
        return {**(await self.orders(True, quotes=False))["orders"][0], "id": id}


def test_a_list_of_orders_that_may_lack_some_says_so() -> None:
    async def run() -> None:
        wallet = Forgetful()
        wallet.is_cut_off = False
        async with pro.veilmarket({"token": "any"}) as bot:
            cast(Any, bot).wallet, bot.markets = lambda: wallet, {"A/B": {}}
            stream, started = Orders(bot, []), bot.milliseconds()
            with pytest.raises(Unavailable):
                await stream.read()
            cut_at = bot.milliseconds()
            wallet.last_fill, wallet.ended, wallet.cut_at = 4, ["last"], bot.iso8601(cut_at)
            with pytest.raises(ccxt.InvalidNonce):
                await stream.read()
            assert [order["id"] for order in await stream.read()] == ["traded", "last"]
            with pytest.raises(ccxt.BadRequest):
                await bot.fetch_closed_orders(since=started)
            assert len(await bot.fetch_closed_orders(since=cut_at + 1)) == 1
            await stream.close()

    asyncio.run(run())
