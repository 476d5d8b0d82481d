"""Reading the wallet's balance, orders and trades."""

import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import ccxt

from ..client import PAUSE_SECONDS, Client
from ..errors import Unavailable, WalletError
from ..schemas import BalanceReport, OrdersReport
from . import structures
from .base import Base, Cursor, Params, Structure, read_params
from .markets import load

FILLS_IN_PAGE = 1000
CURSORS_REMEMBERED = 10_000
# A wallet is often unsure for a moment, as while it checks a fill.
DOUBT_SECONDS = 3

Known = TypeVar("Known")


async def confirmed(
    exchange: Base, subject: str, read: Callable[[Client], Awaitable[Known | None]]
) -> Known:
    """CCXT's structures cannot say that they are stale, so `read` gives `None` and this fails."""
    wallet, deadline = exchange.wallet(), time.monotonic() + DOUBT_SECONDS
    while (known := await read(wallet)) is None:
        if time.monotonic() >= deadline:
            raise ccxt.ExchangeNotAvailable(f"veilmarket: the wallet cannot confirm its {subject}")
        await wallet.pause(PAUSE_SECONDS)
    return known


async def current_balance(wallet: Client) -> BalanceReport | None:
    report = await wallet.balance()
    return report if report["up_to_date"] else None


async def last_fill(wallet: Client) -> int | None:
    report = await wallet.fills(limit=0)
    if report["up_to_date"]:
        return report["last"]
    # Any silent exchange clears that flag, but the sequencers know the fills of all of them.
    try:
        orders = await wallet.orders(all=True)
    except WalletError as error:
        if error.details and error.details["code"] == "watch_only":
            return None
        raise
    if not orders["up_to_date"] or any(row["status"] == "unknown" for row in orders["orders"]):
        return None
    return (await wallet.fills(limit=0))["last"]


async def fetch_balance(exchange: Base, params: Params = None) -> Structure:
    read_params(params)
    await load(exchange)
    return structures.balance(exchange, await confirmed(exchange, "balance", current_balance))


async def current_orders(exchange: Base, all: bool, request_id: str | None = None) -> OrdersReport:
    report = await exchange.wallet().orders(all, request_id, quotes=False)
    # A bot would take an order that is missing from a stale list for one that has ended.
    if not report["up_to_date"]:
        raise Unavailable("the sequencers have not listed the orders")
    return report


async def listed(exchange: Base, request_id: str | None = None) -> list[Structure]:
    """The open orders, or the one that a request has placed."""
    report = await current_orders(exchange, False, request_id)
    return [structures.order(exchange, row) for row in report["orders"]]


def is_cut(report: OrdersReport, since: int) -> bool:
    """Whether it may lack an order that ended after `since`."""
    cut_at = Base.parse8601(report.get("cut_at"))
    return cut_at is not None and cut_at >= since


async def id_of(exchange: Base, id: str | None, params: Structure) -> str:
    """The order that a call means, by its id or else by its `clientOrderId`."""
    if id:
        return id
    if "clientOrderId" not in params:
        raise ccxt.ArgumentsRequired("veilmarket: give an order's id or its clientOrderId")
    for order in await listed(exchange, str(params["clientOrderId"])):
        return str(order["id"])
    raise ccxt.OrderNotFound("veilmarket: no order has that clientOrderId")


async def fetch_order(
    exchange: Base, id: str | None, symbol: str | None = None, params: Params = None
) -> Structure:
    id = await id_of(exchange, id, read_params(params, "clientOrderId"))
    return structures.order(exchange, await exchange.wallet().order(id))


async def fetch_open_orders(
    exchange: Base,
    symbol: str | None = None,
    since: int | None = None,
    limit: int | None = None,
    params: Params = None,
) -> list[Structure]:
    read_params(params)
    await load(exchange, symbol)
    return structures.select(await listed(exchange), symbol, since, limit)


async def fetch_orders(
    exchange: Base,
    symbol: str | None = None,
    since: int | None = None,
    limit: int | None = None,
    params: Params = None,
) -> list[Structure]:
    status = read_params(params, "status").get("status")
    await load(exchange, symbol)
    report = await current_orders(exchange, all=True)
    if since is not None and is_cut(report, since):
        raise ccxt.BadRequest(
            f"veilmarket: the wallet lists orders only after {report['cut_at']}; "
            "give a later `since`, or use fetch_order and fetch_my_trades"
        )
    orders = [structures.order(exchange, row) for row in report["orders"]]
    orders = [order for order in orders if status in (None, order["status"])]
    return structures.select(orders, symbol, since, limit)


async def fetch_closed_orders(
    exchange: Base,
    symbol: str | None = None,
    since: int | None = None,
    limit: int | None = None,
    params: Params = None,
) -> list[Structure]:
    return await fetch_orders(
        exchange, symbol, since, limit, {**read_params(params), "status": "closed"}
    )


async def fetch_canceled_orders(
    exchange: Base,
    symbol: str | None = None,
    since: int | None = None,
    limit: int | None = None,
    params: Params = None,
) -> list[Structure]:
    return await fetch_orders(
        exchange, symbol, since, limit, {**read_params(params), "status": "canceled"}
    )


async def latest_trades(
    exchange: Base, is_wanted: Callable[[Structure], bool], enough: int | None, start: Cursor
) -> tuple[list[Structure], int]:
    """Reads the record back from its last fill, whose number it gives, until it has `enough` wanted ones."""
    last = await confirmed(exchange, "trades", last_fill)
    found: list[Structure] = []
    for after in reversed(range(0, last, FILLS_IN_PAGE)):
        # A reversal and the trade that it takes back both go uncounted.
        reversals = sum(trade["info"].get("voids") is not None for trade in found)
        if enough is not None and len(found) - 2 * reversals >= enough:
            break
        # A fill can be found late, so times do not rise with the numbers. But a full page is fixed.
        latest = exchange.page_times.get(after)
        if latest is not None and not start.precedes(after + FILLS_IN_PAGE, latest, latest):
            continue
        page = await exchange.wallet().fills(after, min(FILLS_IN_PAGE, last - after))
        trades = [structures.trade(exchange, fill) for fill in page["fills"]]
        if len(trades) == FILLS_IN_PAGE:
            exchange.page_times[after] = max(map(structures.latest_time, page["fills"]))
        new = [
            it
            for it in trades
            if start.precedes(int(it["id"]), it["timestamp"], structures.latest_time(it["info"]))
        ]
        found[:0] = filter(is_wanted, new)
    return found, last


async def fetch_my_trades(
    exchange: Base,
    symbol: str | None = None,
    since: int | None = None,
    limit: int | None = None,
    params: Params = None,
) -> list[Structure]:
    read_params(params)
    await load(exchange, symbol)
    limit = FILLS_IN_PAGE if limit is None and since is None else limit
    start = exchange.cursors.get((symbol, since or 0), Cursor.at(since or 0))
    trades, last = await latest_trades(
        exchange,
        lambda trade: symbol in (None, trade["symbol"]),
        limit if since is None else None,
        start,
    )
    late = [trade for trade in trades if trade["timestamp"] < start.time]
    page = structures.select(late, None, None, None)
    timely = [trade for trade in trades if trade["timestamp"] >= start.time]
    page += structures.select(timely, None, None if since is None else start.time, limit)
    if page:
        next_since = page[-1]["timestamp"] + 1
        end = Cursor(max(start.time, next_since), last, start.first_time)
        # After a page of late fills alone, a bot may go on from its end or keep its later `since`.
        for later in next_since, max(next_since, since or 0), end.time:
            exchange.cursors[symbol, later] = end
        while len(exchange.cursors) > CURSORS_REMEMBERED:
            exchange.cursors.popitem(last=False)
    return page


async def fetch_order_trades(
    exchange: Base,
    id: str,
    symbol: str | None = None,
    since: int | None = None,
    limit: int | None = None,
    params: Params = None,
) -> list[Structure]:
    order = await fetch_order(exchange, id, symbol, params)
    count = len(order["info"]["fills"])
    trades, _ = await latest_trades(
        exchange, lambda trade: trade["order"] == order["id"], count, Cursor.at(0)
    )
    return structures.select(trades, symbol, since, limit)
