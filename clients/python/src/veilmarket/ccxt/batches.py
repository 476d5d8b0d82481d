"""Many orders or cancels in one request. Each is done or refused by itself."""

from collections.abc import Sequence

import ccxt

from ..client import cancelled_rows
from ..schemas import BatchResult, CancelCall
from . import structures
from .account import id_of
from .base import Base, Params, Structure, read_params
from .trading import check_market, order_call, placed


async def create_orders(
    exchange: Base, orders: Sequence[Structure], params: Params = None
) -> list[Structure]:
    """The `params` hold for every order. One that is refused has the status `rejected`."""
    calls = []
    options = [{**(params or {}), **(order.get("params") or {})} for order in orders]
    for order, own in zip(orders, options, strict=True):
        symbol, type, side, amount = (order[it] for it in ("symbol", "type", "side", "amount"))
        calls.append(
            await order_call(exchange, symbol, type, side, amount, order.get("price"), own)
        )
    if len({call["request_id"] for call in calls}) < len(calls):
        raise ccxt.DuplicateOrderId("veilmarket: each order needs a clientOrderId of its own")
    trader = await exchange.trader()
    results = await trader.batch([{"place": call} for call in calls])
    return [
        await placed(exchange, done, own)
        if (done := result.get("order"))
        else failure(exchange, result, clientOrderId=str(call["request_id"]), status="rejected")
        for call, own, result in zip(calls, options, results, strict=True)
    ]


async def cancel_orders(
    exchange: Base, ids: Sequence[str], symbol: str | None = None, params: Params = None
) -> list[Structure]:
    """Each order is given as it has ended. One that could not be cancelled has no status."""
    options, wallet = read_params(params), exchange.wallet()
    ids = [await id_of(exchange, id, options) for id in ids]
    calls = [CancelCall(request_id=wallet.fresh_id(), id=id) for id in ids]
    with wallet.repeating_unchanged("cancel", *ids):
        for call in calls:
            await check_market(exchange, call, symbol)
        trader = await exchange.trader()
        results = await trader.batch([{"cancel": call} for call in calls])
    return [
        structures.order(exchange, cancelled_rows(done)[0])
        if (done := result.get("cancelled"))
        else failure(exchange, result, id=id)
        for id, result in zip(ids, results, strict=True)
    ]


def failure(exchange: Base, result: BatchResult, **fields: str) -> Structure:
    return Structure(exchange.safe_order({**fields, "info": result.get("failure")}))
