"""Creating, editing and cancelling orders. A `clientOrderId` is the call's request id."""

from contextlib import suppress
from decimal import ROUND_CEILING, ROUND_FLOOR, Decimal

import ccxt

from ..errors import WalletError
from ..schemas import CancelCall, DoneOrderDetails, OrderCall, ReplaceCall
from . import structures
from .account import id_of, listed
from .base import Base, Number, Params, Structure, decimal, meant, read_params
from .markets import load

STOPS = ("triggerPrice", "stopPrice", "stopLossPrice")
OPTIONS = (
    "clientOrderId",
    "timeInForce",
    "postOnly",
    "slippage",
    "expires",
    "exchange",
    "show",
    *STOPS,
)
# No order trades beyond the limit that was given, and no stop fires before its price.
LIMIT_ROUNDING = {"buy": ROUND_FLOOR, "sell": ROUND_CEILING}
STOP_ROUNDING = {"buy": ROUND_CEILING, "sell": ROUND_FLOOR}
# The wallet refuses a total of fewer base units than this, unless it is whole.
ROUNDED_FROM = 10_000


async def create_order(
    exchange: Base,
    symbol: str,
    type: str,
    side: str,
    amount: Number,
    price: Number | None = None,
    params: Params = None,
) -> Structure:
    call = await order_call(exchange, symbol, type, side, amount, price, params)
    trader = await exchange.trader()
    order = await placed(exchange, await trader.place(**call), params)
    # A bot expects neither a new stop nor a cancelled order to have traded, and would not book
    # that. With no status, it fetches the order.
    has_ended = order["info"]["status"] in structures.ENDINGS
    is_unexpected = has_ended and (call.get("stop") or order["status"] == "canceled")
    if is_unexpected and order["filled"] and (params or {}).get("clientOrderId") is None:
        order["status"] = None
    return order


async def placed(exchange: Base, done: DoneOrderDetails, params: Params) -> Structure:
    """The order that the wallet has taken. A stop keeps its trigger as it was asked for."""
    given = read_params(params, *OPTIONS)
    # No price lies between the two. A bot that saw the rounded one would move its stop for ever.
    if asked := next((given[name] for name in STOPS if name in given), None):
        exchange.triggers.setdefault(done["id"], decimal("trigger", asked))
        if len(exchange.triggers) > structures.ORDERS_REMEMBERED:
            exchange.triggers.popitem(last=False)
    return await as_it_stands(exchange, done)


async def order_call(
    exchange: Base,
    symbol: str,
    type: str,
    side: str,
    amount: Number,
    price: Number | None,
    params: Params,
) -> OrderCall:
    given = read_params(params, *OPTIONS)
    force = str(given.get("timeInForce", "GTC")).upper()
    stops = {meant(name, given[name]) for name in STOPS if name in given}
    if side not in ("buy", "sell") or type not in ("limit", "market"):
        raise ccxt.InvalidOrder("veilmarket: an order is to buy or sell, at a limit or the market")
    if force not in ("GTC", "IOC", "FOK", "PO") or len(stops) > 1:
        raise ccxt.InvalidOrder(
            "veilmarket: an order is GTC, IOC, FOK or PO, and has one stop at most"
        )
    if price is None and (type == "limit" or stops):
        raise ccxt.ArgumentsRequired(
            "veilmarket: a limit order or a stop needs a price, as its worst"
        )
    chosen_id = str(given["clientOrderId"]) if "clientOrderId" in given else None
    with exchange.wallet().preparing(chosen_id):
        await load(exchange, symbol)

    call = OrderCall(
        request_id=id_to_send(exchange, chosen_id),
        market=symbol,
        side="buy" if side == "buy" else "sell",
        amount=exchange.amount_in_steps(symbol, "amount", amount),
        ioc=force == "IOC" or type == "market",
        fok=force == "FOK",
        post_only=force == "PO" or bool(given.get("postOnly")),
        expires=given.get("expires"),
        exchange=given.get("exchange"),
    )
    if "show" in given:
        call["show"] = exchange.amount_in_steps(symbol, "show", given["show"])
    slippage = fraction(given.get("slippage", exchange.options["defaultSlippage"]))
    if price is None:
        # The wallet takes whole millionths.
        call["slippage"] = f"{slippage * 1_000_000 // 1 / 10_000:f}%"
    else:
        # As on other exchanges with signed orders, a market order's slippage counts from its price.
        reach = 0 if type == "limit" else slippage if side == "buy" else -slippage
        worst = meant("price", price) * (1 + reach)
        call["price"] = exchange.price_on_tick(symbol, worst, LIMIT_ROUNDING[side])
        if type == "market":
            call["price"] = signable_price(exchange, call, meant("price", price))
    if stops:
        stop = call["stop"] = exchange.price_on_tick(symbol, stops.pop(), STOP_ROUNDING[side])
        if "stopLossPrice" not in given:
            with exchange.wallet().preparing(chosen_id):
                await check_trigger(exchange, call, Decimal(stop), "stopPrice" in given)
    return call


def id_to_send(exchange: Base, chosen_id: str | None) -> str:
    """A new one is made after the call's reads, which show the sequencers' time."""
    return exchange.wallet().fresh_id() if chosen_id is None else chosen_id


def fraction(slippage: Number) -> Decimal:
    with suppress(ArithmeticError):
        if Decimal(str(slippage)).is_zero():
            return Decimal(0)
    return meant("slippage", slippage)


def signable_price(exchange: Base, call: OrderCall, start: Decimal) -> str:
    """Rounds a market order's worst price towards its `start` until the wallet can sign its total."""
    quote = exchange.currencies[exchange.market(call["market"])["quote"]]
    units = Decimal(call["amount"]).scaleb(quote["info"]["decimals"])
    worst, rounding = Decimal(str(call["price"])), LIMIT_ROUNDING[call["side"]]
    low, high = sorted([start, worst])
    places = range(int(worst.as_tuple().exponent), worst.adjusted() + 2)
    for price in (*(worst.quantize(Decimal(1).scaleb(it), rounding) for it in places), start):
        total = units * price
        is_signable = total >= ROUNDED_FROM or total == total.to_integral_value()
        is_within = price >= worst if call["side"] == "sell" else price <= worst
        if is_signable and is_within and low <= price <= high:
            return decimal("price", price)
    return decimal("price", worst)


async def as_it_stands(exchange: Base, done: DoneOrderDetails) -> Structure:
    """A repeat gets the first call's answer, and the order may have traded since."""
    if done["repeated"] and done["status"] not in structures.ENDINGS:
        # The call has taken effect, so it must not fail now.
        with suppress(WalletError):
            return structures.order(exchange, await exchange.wallet().order(done["id"]))
    return structures.order(exchange, done)


async def check_trigger(exchange: Base, call: OrderCall, trigger: Decimal, is_stop: bool) -> None:
    """In CCXT a trigger waits for a move in either direction. The wallet has only stop losses."""
    book = await exchange.wallet().book(call["market"], call.get("exchange"))
    bid, ask = book.get("bid"), book.get("ask")
    best, sign = (ask or bid, 1) if call["side"] == "buy" else (bid or ask, -1)
    is_sound = is_stop if best is None else sign * Decimal(best) < sign * trigger
    # A repeat gets the first call's order, wherever the price has gone since.
    if is_sound or await listed(exchange, call["request_id"]):
        return
    if best is None:
        raise ccxt.InvalidOrder(
            "veilmarket: with no price in the market, a trigger has no direction; give a stopLossPrice"
        )
    raise ccxt.OrderImmediatelyFillable(
        "veilmarket: a sale's trigger must be below the best price, and a purchase's above it"
    )


async def edit_order(
    exchange: Base,
    id: str | None,
    symbol: str,
    type: str,
    side: str,
    amount: Number | None = None,
    price: Number | None = None,
    params: Params = None,
) -> Structure:
    """The new order has a new id. With no `id`, `clientOrderId` names the old order."""
    given = read_params(params, "clientOrderId", "newClientOrderId")
    new_id = given.get("newClientOrderId", given.get("clientOrderId") if id else None)
    chosen_id = None if new_id is None else str(new_id)
    with exchange.wallet().preparing(chosen_id):
        await load(exchange, symbol)
        old = await exchange.wallet().order(await id_of(exchange, id, given))
    if type != "limit" or symbol != old["market"] or side != old["side"]:
        raise ccxt.InvalidOrder(
            "veilmarket: an edit can change only a limit order's amount and price"
        )
    call = ReplaceCall(request_id=id_to_send(exchange, chosen_id), id=old["id"])
    if amount is not None:
        call["amount"] = exchange.amount_in_steps(symbol, "amount", amount)
    if price is not None:
        call["price"] = exchange.price_on_tick(symbol, meant("price", price), LIMIT_ROUNDING[side])
    trader = await exchange.trader()
    return await as_it_stands(exchange, await trader.replace(**call))


async def cancel_order(
    exchange: Base, id: str | None, symbol: str | None = None, params: Params = None
) -> Structure:
    options = read_params(params, "clientOrderId")
    call = CancelCall(request_id=exchange.wallet().fresh_id())
    if not id and "clientOrderId" in options:
        # A look-up would miss an order that is still on its way.
        call["placed_as"] = str(options["clientOrderId"])
    else:
        call["id"] = await id_of(exchange, id, options)
    with exchange.wallet().repeating_unchanged("cancel", call.get("id"), call.get("placed_as")):
        await check_market(exchange, call, symbol)
        trader = await exchange.trader()
        ended = await trader.cancel(**call)
    if not ended or ended[0]["status"] != "cancelled":
        raise ccxt.OrderNotFound("veilmarket: the order had already ended in another way")
    return structures.order(exchange, ended[0])


async def check_market(exchange: Base, call: CancelCall, symbol: str | None) -> None:
    if symbol and (market := await market_of(exchange, call)) not in (symbol, None):
        raise ccxt.BadSymbol(f"veilmarket: that order is in {market}, so it was not cancelled")


async def market_of(exchange: Base, call: CancelCall) -> str | None:
    """`None` for an order that is still on its way."""
    if id := call.get("id"):
        return (exchange.known_orders.get(id) or await exchange.wallet().order(id))["market"]
    report = await exchange.wallet().orders(request_id=call.get("placed_as"))
    return next((row["market"] for row in report["orders"]), None)


async def cancel_all_orders(
    exchange: Base, symbol: str | None = None, params: Params = None
) -> list[Structure]:
    read_params(params)
    trader = await exchange.trader()
    with trader.repeating_unchanged("cancel all", symbol):
        ended = await trader.cancel(request_id=trader.fresh_id(), all=True, market=symbol)
    return [structures.order(exchange, row) for row in ended]


async def cancel_all_orders_after(
    exchange: Base, timeout: int | None, params: Params = None
) -> Structure:
    """The timeout is in milliseconds, and 0 stops the timer."""
    read_params(params)
    call = {"after": f"{timeout}ms" if timeout else None}
    return Structure(await exchange.wallet().call("POST", "/cancel-after", call))
