"""Reading the wallet's balance, orders and trades."""

import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

import ccxt

from ..client import PAUSE_SECONDS, Client
from ..errors import Denied, Refused, Unavailable, WalletError
from ..schemas import BalanceReport, NumberedFill, OrderRow, OrdersReport
from . import structures
from .base import Base, Cursor, Params, Structure, read_params
from .fill_index import FILLS_IN_PAGE, FillIndex, read_fills, read_page
from .markets import load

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
    # On a busy chain some of it always rests on the operator's signature, as receipted trades do.
    return report if report["up_to_date"] or report.get("current") else None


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


async def is_stranded(wallet: Client, row: OrderRow) -> bool:
    """A stop watches only its own exchange's book, which empties once its market has a new home."""
    if row["status"] in structures.ENDINGS or not row.get("stop"):
        return False
    # Nor could it be placed again at a home that does not answer.
    with suppress(Unavailable):
        return (await wallet.book(row["market"])).get("exchange") not in (None, row["exchange"])
    return False


async def fetch_order(
    exchange: Base, id: str | None, symbol: str | None = None, params: Params = None
) -> Structure:
    id = await id_of(exchange, id, read_params(params, "clientOrderId"))
    wallet = exchange.wallet()
    row = await wallet.order(id)
    # CCXT cannot resume an order, and a bot places one again only once it has ended.
    is_suspended = row["status"] == "suspended" and exchange.options["cancelSuspended"]
    if is_suspended or (exchange.options["cancelStranded"] and await is_stranded(wallet, row)):
        # A token may be unable to cancel it, and another device may have done so first.
        with suppress(Denied, Refused):
            await wallet.cancel(request_id=wallet.fresh_id(), id=row["id"])
        row = await wallet.order(id)
    return structures.order(exchange, row)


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


async def indexed(exchange: Base, symbol: str | None, enough: int | None) -> FillIndex:
    """Brings the index up to the last fill, and back until it has `enough` of the market's, or all."""
    known = exchange.fill_index.end if exchange.fill_index else 0
    last = await confirmed(exchange, "trades", last_fill)
    # A record that has become shorter is another directory's.
    if exchange.fill_index is None or last < known:
        exchange.fill_index = FillIndex(last)
    index = exchange.fill_index
    await index.read_on(exchange.wallet(), last)
    while index.start and (enough is None or index.count(symbol) < enough):
        await index.read_back(exchange.wallet())
    return index


def candidates(index: FillIndex, symbol: str | None, start: Cursor, limit: int | None) -> list[int]:
    """The fills of the page at `start`, and those from before its time that it may have to give."""
    earliest = start.first_time - structures.BATCH_LIFE_MS
    if start.sequence:
        new = range(start.sequence + 1, index.end + 1)
        late = [it for it in new if earliest <= index.time_of(it) < start.time]
    else:
        late = list(index.between(symbol, earliest, start.time))
    return [*late, *index.page(symbol, start.time, limit)]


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
    index = await indexed(exchange, symbol, limit if since is None else None)
    last, wanted = index.end, index.by_time(symbol)
    if since is not None:
        wanted = candidates(index, symbol, start, limit)
    elif limit is not None:
        wanted = wanted[max(len(wanted) - limit, 0) :]
    fills = await read_fills(exchange.wallet(), wanted)
    for fill in fills:
        # A receipt that comes late can lower an approximate time, and must not move a fill between pages.
        if fill["approximate_time"]:
            fill["time"] = exchange.iso8601(index.time_of(fill["sequence"]))
    trades = [
        trade
        for trade in (
            structures.trade(exchange, it) for it in fills if symbol in (None, it["market"])
        )
        if start.precedes(
            int(trade["id"]), trade["timestamp"], structures.latest_time(trade["info"])
        )
    ]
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
    id = await id_of(exchange, id, read_params(params, "clientOrderId"))
    order = await exchange.wallet().order(id)
    last = await confirmed(exchange, "trades", last_fill)
    fills: list[NumberedFill] = []
    for after in reversed(range(0, last, FILLS_IN_PAGE)):
        # A reversal and the trade that it takes back both go uncounted.
        reversals = sum(fill.get("voids") is not None for fill in fills)
        if len(fills) - 2 * reversals >= len(order["fills"]):
            break
        page = await read_page(exchange.wallet(), after, min(FILLS_IN_PAGE, last - after))
        fills[:0] = (fill for fill in page if fill.get("order") == order["id"])
    trades = [structures.trade(exchange, fill) for fill in fills]
    return structures.select(trades, symbol, since, limit)
