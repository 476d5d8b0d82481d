"""Candles of the midpoint of a market's best prices."""

from typing import Any

import ccxt

from ..client import Client
from ..schemas import CandlesReport
from .account import confirmed
from .base import CANDLES_IN_PAGE, TIMEFRAMES, Base, Params, read_params
from .markets import load


async def fetch_ohlcv(
    exchange: Base,
    symbol: str,
    timeframe: str = "1m",
    since: int | None = None,
    limit: int | None = None,
    params: Params = None,
) -> list[list[Any]]:
    """Trades are private, so the volume is `None`."""
    given = read_params(params, "until", "exchange")
    if timeframe not in TIMEFRAMES:
        raise ccxt.BadRequest(f"veilmarket: a timeframe is one of {', '.join(TIMEFRAMES)}")
    await load(exchange, symbol)
    start = None if since is None else exchange.iso8601(max(int(since), 0))
    # The wallet includes the whole second that `until` starts.
    end = exchange.iso8601(int(given["until"]) // 1000 * 1000) if "until" in given else None
    count = CANDLES_IN_PAGE if limit is None else limit

    async def read(wallet: Client) -> CandlesReport | None:
        report = await wallet.candles(symbol, timeframe, start, end, count, given.get("exchange"))
        return report if report["up_to_date"] else None

    return [
        [
            exchange.parse8601(it["time"]),
            *map(exchange.parse_number, (it["open"], it["high"], it["low"], it["close"])),
            None,
        ]
        for it in (await confirmed(exchange, "candles", read))["candles"]
    ]
