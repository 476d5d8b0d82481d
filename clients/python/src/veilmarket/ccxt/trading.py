"""Creating, editing and cancelling orders. A `clientOrderId` is the call's request id."""

import ccxt

from ..client import new_request_id
from ..schemas import OrderCall, ReplaceCall
from . import structures
from .account import id_of
from .base import Base, Number, Params, Structure, decimal, positive, read_params
from .markets import load

STOPS = ("triggerPrice", "stopPrice", "stopLossPrice")
OPTIONS = ("clientOrderId", "timeInForce", "postOnly", "slippage", "expires", "exchange", *STOPS)


async def create_order(
    exchange: Base,
    symbol: str,
    type: str,
    side: str,
    amount: Number,
    price: Number | None = None,
    params: Params = None,
) -> Structure:
    given = read_params(params, *OPTIONS)
    force = str(given.get("timeInForce", "GTC")).upper()
    stops = {decimal(name, given[name]) for name in STOPS if name in given}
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
    await load(exchange, symbol)

    call = OrderCall(
        request_id=str(given.get("clientOrderId", new_request_id())),
        market=symbol,
        side="buy" if side == "buy" else "sell",
        amount=exchange.amount_to_precision(symbol, decimal("amount", amount)),
        ioc=force == "IOC" or type == "market",
        fok=force == "FOK",
        post_only=force == "PO" or bool(given.get("postOnly")),
        expires=given.get("expires"),
        exchange=given.get("exchange"),
    )
    slippage = positive("slippage", given.get("slippage", exchange.options["defaultSlippage"]))
    if price is None:
        call["slippage"] = f"{slippage * 100:f}%"
    else:
        # As on other exchanges with signed orders, a market order's slippage counts from its price.
        reach = 0 if type == "limit" else slippage if side == "buy" else -slippage
        call["price"] = exchange.price_to_precision(symbol, positive("price", price) * (1 + reach))
    if stops:
        call["stop"] = exchange.price_to_precision(symbol, stops.pop())
    return structures.order(exchange, await exchange.wallet().place(**call))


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
    await load(exchange, symbol)
    old = await exchange.wallet().order(await id_of(exchange, id, given))
    if type != "limit" or symbol != old["market"] or side != old["side"]:
        raise ccxt.InvalidOrder(
            "veilmarket: an edit can change only a limit order's amount and price"
        )
    new_id = given.get("newClientOrderId", given.get("clientOrderId") if id else None)
    call = ReplaceCall(request_id=new_request_id() if new_id is None else str(new_id), id=old["id"])
    if amount is not None:
        call["amount"] = exchange.amount_to_precision(symbol, decimal("amount", amount))
    if price is not None:
        call["price"] = exchange.price_to_precision(symbol, price)
    return structures.order(exchange, await exchange.wallet().replace(**call))


async def cancel_order(
    exchange: Base, id: str | None, symbol: str | None = None, params: Params = None
) -> Structure:
    id = await id_of(exchange, id, read_params(params, "clientOrderId"))
    ended = await exchange.wallet().cancel(request_id=new_request_id(), id=id)
    if not ended or ended[0]["status"] != "cancelled":
        raise ccxt.OrderNotFound("veilmarket: the order had already ended in another way")
    return structures.order(exchange, ended[0])


async def cancel_all_orders(
    exchange: Base, symbol: str | None = None, params: Params = None
) -> list[Structure]:
    read_params(params)
    ended = await exchange.wallet().cancel(request_id=new_request_id(), all=True, market=symbol)
    return [structures.order(exchange, row) for row in ended]


async def cancel_all_orders_after(
    exchange: Base, timeout: int | None, params: Params = None
) -> Structure:
    """The timeout is in milliseconds, and 0 stops the timer."""
    read_params(params)
    call = {"after": f"{timeout}ms" if timeout else None}
    return Structure(await exchange.wallet().call("POST", "/cancel-after", call))
