"""The blocking exchange.

Each operation is written once, as a coroutine. Over a client that blocks, it never suspends, so one
step runs it to its end. That needs no event loop, and works inside one, as in a notebook.
"""

import time
from collections.abc import Callable, Coroutine, Mapping
from functools import wraps
from typing import Any, ParamSpec, TypeVar, cast

import ccxt
from urllib3.exceptions import MaxRetryError, NewConnectionError

from ..client import Client, result_of, silence
from . import account, batches, candles, markets, trading
from .base import Base, ccxt_errors

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


class BlockingClient(Client):
    def __init__(self, exchange: Base) -> None:
        super().__init__(*exchange.settings())
        self.rely_on_no_feed()
        self._exchange = exchange

    async def _attempt(
        self, method: str, target: str, body: str | None, headers: Mapping[str, str]
    ) -> Any:
        try:
            response = self._exchange.session.request(
                method, self.url + target, data=body, headers=headers, timeout=self.timeout
            )
        except OSError as error:
            raise silence(had_connected(error)) from error
        self._note_time(response.headers)
        return result_of(response.status_code, response.content)

    async def pause(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251


def had_connected(error: OSError) -> bool:
    match error.args:
        case (MaxRetryError(reason=NewConnectionError()),):
            return False
    return True


def method(
    operation: Callable[Arguments, Coroutine[Any, Any, Result]],
) -> Callable[Arguments, Result]:
    @wraps(operation)
    def run(*args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        with ccxt_errors():
            try:
                operation(*args, **kwargs).send(None)
            except StopIteration as end:
                return cast(Result, end.value)
        raise AssertionError("an operation has waited for something other than its client")

    return run


class veilmarket(Base, ccxt.Exchange):
    _wallet: Client | None = None

    def wallet(self) -> Client:
        self._wallet = self._wallet or BlockingClient(self)
        self._wallet.configure(*self.settings())
        return self._wallet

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
