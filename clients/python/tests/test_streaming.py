"""The exchange for asyncio, and its streams."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

import ccxt
import pytest
from harness import MARKET, PATIENCE_SECONDS, TOKEN, Daemon

from veilmarket import Wallet
from veilmarket.ccxt import pro, veilmarket


async def until(watch: Callable[[], Awaitable[Any]], holds: Callable[[Any], object] = bool) -> Any:
    """A bot's usual loop, which calls again after a network error."""
    async with asyncio.timeout(PATIENCE_SECONDS):
        while True:
            with suppress(ccxt.NetworkError):
                if holds(update := await watch()):
                    return update
            await asyncio.sleep(0.1)


def test_streams_miss_nothing_while_the_bot_is_busy_or_the_wallet_is_down(
    exchange: veilmarket, other: veilmarket, daemon: Daemon
) -> None:
    async def run(bot: pro.veilmarket) -> None:
        first_trades = asyncio.create_task(until(lambda: bot.watch_my_trades(MARKET, limit=1)))
        held = (await until(bot.watch_balance))["ETH"]["total"]
        ask = await bot.create_limit_sell_order(MARKET, 6, 2100)
        await until(lambda: bot.watch_ticker(MARKET), lambda ticker: ticker["ask"] == 2100)
        assert (await bot.watch_order_book(MARKET))["asks"] == [[2100, None]]
        assert [order["id"] for order in await until(bot.watch_orders)] == [ask["id"]]

        other.create_limit_buy_order(MARKET, 1, 2100)
        other.create_limit_buy_order(MARKET, 2, 2100)
        trades = await first_trades + await until(lambda: bot.watch_my_trades(MARKET))
        await until(bot.watch_orders, lambda orders: orders[-1]["filled"] == 3)
        await until(bot.watch_balance, lambda balance: balance["ETH"]["total"] == held - 3)

        daemon.kill()
        try:
            with pytest.raises(ccxt.NetworkError):
                await bot.watch_my_trades(MARKET)
            other.create_limit_buy_order(MARKET, 3, 2100)
        finally:
            daemon.start()
        trades += await until(lambda: bot.watch_my_trades(MARKET))
        assert [(trade["amount"], trade["order"]) for trade in trades] == [
            (amount, ask["id"]) for amount in (1, 2, 3)
        ]
        await until(bot.watch_orders, lambda orders: orders[-1]["status"] == "closed")
        await until(bot.watch_balance, lambda balance: balance["ETH"]["total"] == held - 6)
        assert [trade["id"] for trade in bot.myTrades] == [trade["id"] for trade in trades]
        assert [order["status"] for order in bot.orders if order["id"] == ask["id"]] == ["closed"]
        assert bot.balance["ETH"]["total"] == held - 6
        assert MARKET in bot.tickers and MARKET in bot.orderbooks

        waiting = asyncio.create_task(bot.watch_my_trades(MARKET))
        await asyncio.sleep(0)
        await bot.close()
        with pytest.raises(ccxt.ExchangeClosedByUser):
            await waiting

    async def main() -> None:
        async with pro.veilmarket(daemon.config()) as bot:
            await bot.load_markets()
            await run(bot)

    asyncio.run(main())


def test_a_bots_orders_leave_out_quotes(exchange: veilmarket, daemon: Daemon) -> None:
    async def quote() -> set[str]:
        async with Wallet(daemon.config()["urls"]["api"], TOKEN, PATIENCE_SECONDS) as wallet:
            terms: Any = {"market": MARKET, "side": "sell", "amount": "1", "price": "9000"}
            for name in "ended", "open":
                await wallet.set_quotes([terms | {"name": name}])
            await wallet.set_quotes([], ["ended"])
            rows = (await wallet.orders(all=True))["orders"]
            return {row["id"] for row in rows if row.get("price") == "9000"}

    before = {order["id"] for order in exchange.fetch_orders()}
    quotes = asyncio.run(quote()) - before
    assert len(quotes) == 2
    assert not quotes & {order["id"] for order in exchange.fetch_orders()}


def test_a_shown_size_reaches_tickers_and_books_and_fills_do_not_change_it(
    exchange: veilmarket, other: veilmarket, daemon: Daemon
) -> None:
    async def run(bot: pro.veilmarket) -> None:
        other.create_limit_sell_order(MARKET, 2, 2050, {"show": 1.5})
        await until(lambda: bot.watch_ticker(MARKET), lambda it: it["askVolume"] == 1.5)
        other.create_limit_sell_order(MARKET, 1, 2050, {"show": 0.5})
        await until(lambda: bot.watch_order_book(MARKET), lambda it: it["asks"] == [[2050, 2]])
        assert (await bot.create_limit_buy_order(MARKET, 1.9, 2050))["filled"] == 1.9
        assert exchange.fetch_order_book(MARKET)["asks"] == [[2050, 2]]
        assert exchange.fetch_tickers([MARKET])[MARKET]["askVolume"] == 2
        with pytest.raises(ccxt.InvalidOrder, match="show more"):
            other.create_limit_sell_order(MARKET, 1, 2050, {"show": 2})

    async def main() -> None:
        async with pro.veilmarket(daemon.config()) as bot:
            await run(bot)

    asyncio.run(main())
