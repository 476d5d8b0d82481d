"""What the blocking and the asynchronous exchange have in common."""

import sys
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import ROUND_DOWN, ROUND_HALF_UP, Context, Decimal
from typing import Any, NamedTuple, Self

import ccxt
from ccxt.base.exchange import BaseExchange

from ..client import REPEAT_FOR_SECONDS, Client
from ..errors import Denied, Malformed, OutcomeUnknown, Refused, WalletError
from ..schemas import OrderRow, RulesRow
from .fill_index import FillIndex

Structure = dict[str, Any]
Params = dict[str, Any] | None
Number = float | Decimal | str

# The sequencers' times are compared with this machine's, and it is better to give too much than too little.
CLOCKS_DIFFER_MS = 1000

SUPPORTED = """
    spot cancelAllOrders cancelAllOrdersAfter cancelOrder cancelOrderWithClientOrderId
    createLimitOrder createMarketOrder createOrder createPostOnlyOrder createStopLimitOrder
    createStopLossOrder createStopOrder createTriggerOrder editOrder editOrderWithClientOrderId
    fetchBalance fetchBidsAsks fetchCanceledOrders fetchClosedOrders fetchCurrencies fetchMarkets
    fetchMyTrades fetchOpenOrders fetchOrder fetchOrderBook fetchOrders fetchOrderTrades
    fetchOrderWithClientOrderId fetchTicker fetchTickers cancelOrders createOrders fetchOHLCV
    fetchStatus fetchTime fetchTradingFee fetchTradingFees
"""
TIMEFRAMES = ("1m", "3m", "5m", "15m", "30m", "1h", "2h", "4h", "6h", "8h", "12h", "1d")
CANDLES_IN_PAGE = 1000

# By the `code` of the wallet's error.
CAUSES = {
    "unauthorized": ccxt.AuthenticationError,
    "forbidden": ccxt.PermissionDenied,
    "watch_only": ccxt.PermissionDenied,
    "invalid_order": ccxt.InvalidOrder,
    "request_id_reused": ccxt.DuplicateOrderId,
    "insufficient_funds": ccxt.InsufficientFunds,
    "insufficient_fee": ccxt.InsufficientFunds,
    "funds_locked": ccxt.InsufficientFunds,
    "fee_locked": ccxt.InsufficientFunds,
    "deposit_pending": ccxt.InsufficientFunds,
    "order_not_found": ccxt.OrderNotFound,
    "order_ended": ccxt.OrderNotFound,
    "unmatched": ccxt.OrderNotFillable,
    "would_take": ccxt.OrderImmediatelyFillable,
    "market_halted": ccxt.MarketClosed,
    "too_old": ccxt.OperationFailed,
    "clock_ahead": ccxt.InvalidNonce,
}


class Cursor(NamedTuple):
    """Where a bot is in its trades. A time alone would skip a fill that is recorded late."""

    time: int
    sequence: int
    first_time: int

    @classmethod
    def at(cls, time: int) -> Self:
        return cls(time, 0, time)

    def precedes(self, sequence: int, time: int, latest_time: int) -> bool:
        return time >= self.time or (sequence > self.sequence and latest_time >= self.first_time)


class Base(BaseExchange):
    def __init__(self, config: Structure | None = None) -> None:
        super().__init__(config or {})
        # Many programs keep only the usual credentials out of their logs.
        self.token: str = self.token or self.secret
        self.fill_index: FillIndex | None = None
        # Where the latest pages of trades have ended, by the symbol and `since` of the next page.
        self.cursors: OrderedDict[tuple[str | None, int], Cursor] = OrderedDict()
        # The latest orders by their ids, as the bot was last given them.
        self.known_orders: OrderedDict[str, OrderRow] = OrderedDict()
        # The latest stops' triggers as they were asked for, by their orders' ids.
        self.triggers: OrderedDict[str, str] = OrderedDict()

    def wallet(self) -> Client:
        """CCXT reads every attribute as it makes an exchange, so this cannot be a property."""
        raise NotImplementedError

    async def trader(self) -> Client:
        """The wallet, for a call whose effects the bot's streams must not miss."""
        return self.wallet()

    def describe(self) -> Structure:
        description: Structure = self.deep_extend(
            super().describe(),
            {
                "id": "veilmarket",
                "name": "Veilmarket",
                "dex": True,
                "rateLimit": 1,
                "has": dict.fromkeys(SUPPORTED.split(), True)
                | dict.fromkeys(["margin", "swap", "future", "option", "fetchTrades"], False),
                "timeframes": {it: it for it in TIMEFRAMES},
                "features": {"spot": {"fetchOHLCV": {"limit": CANDLES_IN_PAGE}}},
                "urls": {"api": "http://127.0.0.1:7878"},
                "requiredCredentials": {"apiKey": False, "secret": False, "token": True},
                "precisionMode": ccxt.TICK_SIZE,
                # The fee is flat and in FEE, which these rates cannot say. Each trade has its own.
                "fees": {
                    "trading": {"maker": 0.0, "taker": 0.0, "percentage": False, "tierBased": False}
                },
                "options": {
                    "markets": [],
                    "hiddenAmount": None,
                    "cancelSuspended": True,
                    # An order does not say whether its owner chose its exchange.
                    "cancelStranded": False,
                    "defaultSlippage": 0.005,
                    "repeatFor": REPEAT_FOR_SECONDS * 1000,
                },
            },
        )
        return description

    def calculate_fee(
        self,
        symbol: str,
        type: str,
        side: str,
        amount: Number,
        price: Number,
        takerOrMaker: str = "taker",
        params: Params = None,
    ) -> Structure:
        """That of one fill, as of when the markets were loaded. It is flat, so it has no rate."""
        self.market(symbol)
        role = "taker" if type == "market" else takerOrMaker
        fee = self.currencies["FEE"]["info"]["fee"] if role == "taker" else "0"
        return {"type": role, "currency": "FEE", "rate": None, "cost": self.parse_number(fee)}

    def amount_in_steps(self, symbol: str, name: str, amount: Number) -> str:
        """A float's last digits are only its rounding, and may ask for more than the wallet has."""
        if isinstance(amount, float):
            amount = within_float(positive(name, amount))
        return str(self.amount_to_precision(symbol, decimal(name, amount)))

    def price_to_precision(self, symbol: str, price: Number) -> str:
        return self.price_on_tick(symbol, positive("price", price), ROUND_HALF_UP)

    def price_on_tick(self, symbol: str, price: Decimal, rounding: str) -> str:
        """The usual tick depends on the price, so a market's `precision` cannot hold it."""
        market = self.market(symbol)
        tick = tick_of(market["id"], market["info"]["rules"], price)
        ticks = (price / tick).to_integral_value(rounding)
        return decimal("price, rounded to its tick,", (ticks * tick).normalize())

    def settings(self) -> tuple[str, str, float, float]:
        self.check_required_credentials()
        return self.urls["api"], self.token, self.timeout / 1000, self.options["repeatFor"] / 1000


def tick_of(symbol: str, rules: RulesRow, price: Decimal) -> Decimal:
    if (tick := rules.get("tick")) and rules["market"] == symbol:
        return Decimal(tick)
    fifth_digit = Decimal(1).scaleb(price.adjusted() - 4)
    return min(fifth_digit, Decimal("0.01"))


def positive(name: str, number: Number) -> Decimal:
    try:
        if 0 < (value := Decimal(str(number))) < Decimal("Infinity"):
            return value
    except ArithmeticError:
        pass
    raise ccxt.InvalidOrder(f"veilmarket: the {name} must be a number above zero")


def meant(name: str, number: Number) -> Decimal:
    """Drops the error of a float's arithmetic, as in 0.1 + 0.2, which would cost a whole tick."""
    return positive(name, f"{number:.13g}" if isinstance(number, float) else number)


def within_float(number: Decimal) -> Decimal:
    """Cuts it to the digits that every float keeps."""
    return Context(sys.float_info.dig, ROUND_DOWN).plus(number)


def decimal(name: str, number: Number) -> str:
    return format(positive(name, number), "f")


def read_params(params: Params, *known: str) -> Structure:
    """An ignored option, such as a stop, could cost its owner money."""
    given = {name: value for name, value in (params or {}).items() if value is not None}
    if unknown := given.keys() - known:
        raise ccxt.NotSupported(f"veilmarket: this call has no parameter {min(unknown)}")
    return given


@contextmanager
def ccxt_errors() -> Iterator[None]:
    try:
        yield
    except WalletError as error:
        translated = class_of(error)(f"veilmarket: {error}")
        if isinstance(error, OutcomeUnknown):
            translated.client_order_id = error.request_id
            translated.client_order_ids = error.request_ids
        raise translated from error


def class_of(error: WalletError) -> Any:
    """Only `RequestTimeout` leaves open whether a call has taken effect."""
    code = error.details["code"] if error.details else ""
    match error:
        case OutcomeUnknown():
            return ccxt.RequestTimeout
        case Denied():
            return CAUSES.get(code, ccxt.PermissionDenied)
        case Malformed():
            return CAUSES.get(code, ccxt.BadRequest)
        case Refused() if error.details and error.details.get("retry_after_ms") is not None:
            return CAUSES.get(code, ccxt.OperationFailed)
        case Refused():
            return CAUSES.get(code, ccxt.InvalidOrder)
    return ccxt.ExchangeNotAvailable
