"""The exchange for asyncio."""

from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any, ParamSpec, TypeVar

import ccxt.async_support

from ..wallet import Wallet
from . import account, batches, candles, markets, trading
from .base import Base, ccxt_errors

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def method(
    operation: Callable[Arguments, Coroutine[Any, Any, Result]],
) -> Callable[Arguments, Coroutine[Any, Any, Result]]:
    @wraps(operation)
    async def run(*args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        with ccxt_errors():
            return await operation(*args, **kwargs)

    return run


class veilmarket(Base, ccxt.async_support.Exchange):
    _wallet: Wallet | None = None

    def wallet(self) -> Wallet:
        settings = self.settings()
        if self._wallet is None:
            # Some programs close only an exchange that has opened CCXT's own session.
            self.open()
            self._wallet = Wallet(*settings)
            self._wallet.rely_on_no_feed()
        # The daemon has a new token at each start.
        self._wallet.configure(*settings)
        return self._wallet

    async def close(self, clean_instance_data: bool = False) -> None:
        if self._wallet:
            await self._wallet.close()
        self._wallet = None
        await super().close(clean_instance_data)

    fetch_currencies = method(markets.fetch_currencies)
    fetch_markets = method(markets.fetch_markets)
    fetch_ticker = method(markets.fetch_ticker)
    fetch_tickers = method(markets.fetch_tickers)
    fetch_order_book = method(markets.fetch_order_book)
    fetch_ohlcv = method(candles.fetch_ohlcv)
    fetch_trading_fee = method(markets.fetch_trading_fee)
    fetch_trading_fees = method(markets.fetch_trading_fees)
    fetch_time = method(markets.fetch_time)
    fetch_status = method(markets.fetch_status)
    fetch_balance = method(account.fetch_balance)
    fetch_order = method(account.fetch_order)
    fetch_orders = method(account.fetch_orders)
    fetch_open_orders = method(account.fetch_open_orders)
    fetch_closed_orders = method(account.fetch_closed_orders)
    fetch_canceled_orders = method(account.fetch_canceled_orders)
    fetch_my_trades = method(account.fetch_my_trades)
    fetch_order_trades = method(account.fetch_order_trades)
    create_order = method(trading.create_order)
    create_orders = method(batches.create_orders)
    edit_order = method(trading.edit_order)
    cancel_order = method(trading.cancel_order)
    cancel_orders = method(batches.cancel_orders)
    cancel_all_orders = method(trading.cancel_all_orders)
    cancel_all_orders_after = method(trading.cancel_all_orders_after)
    fetch_bids_asks = fetch_tickers
    fetch_l2_order_book = fetch_order_book
