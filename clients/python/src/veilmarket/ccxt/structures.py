"""The wallet's answers, as CCXT's unified structures."""

import re
from bisect import bisect_right
from collections.abc import Sequence
from decimal import Decimal
from typing import assert_never

from .. import schemas
from .base import Base, Structure, tick_of, within_float

ORDERS_REMEMBERED = 10_000
# An approximate time is when the trade's batch opened, and a batch settles within this.
BATCH_LIFE_MS = 600_000
# A market with no price is taken for a cheap one, as rounding by too fine a tick costs a bot nothing.
LOW_PRICE = "0.0001"

# A float has 15 digits, so sums of such steps are exact up to ten million tokens.
FINEST_STEP = Decimal("1e-8")

ENDINGS = ("filled", "expired", "cancelled", "replaced", "lost")
# Bots take `canceled` for a cancel that was asked for, and do not look at what such an order traded.
OWNERS_CAUSES = ("cancelled", "replaced", "disconnected", "timer_fired")


def status_of(row: schemas.OrderRow) -> str:
    match status := row["status"]:
        # An order whose standing is unknown may be trading.
        case "open" | "unknown":
            return "open"
        case "suspended" | "off_book":
            return "suspended"
        case "filled":
            return "closed"
        case "cancelled" | "replaced":
            return "canceled" if (row.get("cause") or status) in OWNERS_CAUSES else "expired"
        case "expired" | "lost":
            return "expired"
        case _:
            assert_never(status)


def shown(exchange: Base, amount: str) -> str:
    """The nearest float may be above the amount, and a bot that sent it back would lack the funds."""
    return f"{within_float(Decimal(amount)):f}" if exchange.number is float else amount


def filled_of(row: schemas.OrderRow) -> str:
    """A sale can leave dust that no order can sell. A bot that counted it would try for ever."""
    amount, filled = Decimal(row["amount"]), Decimal(row["filled"])
    is_nearly_whole = row["status"] in ENDINGS and filled > 0 and amount - filled < FINEST_STEP
    is_sold = row["side"] == "sell" and (row["status"] == "filled" or is_nearly_whole)
    return row["amount"] if is_sold and filled < amount else row["filled"]


def currency(exchange: Base, token: schemas.TokenRow) -> Structure:
    fields = {
        "id": token["symbol"],
        "code": token["symbol"],
        "type": "crypto",
        "active": True,
        "precision": exchange.parse_number(f"1e-{token['decimals']}"),
        "info": token,
    }
    return Structure(exchange.safe_currency_structure(fields))


def market(
    exchange: Base,
    prices: schemas.PricesRow,
    rules: schemas.RulesRow,
    tokens: Sequence[schemas.TokenRow],
) -> Structure:
    # The wallet takes a market's name in several forms, and its rules have the tokens' own spelling.
    base, quote = rules["market"].split("/")
    lot = rules["lot"]
    if re.split("[/:-]", prices["market"])[0].strip().upper() != base.upper():
        base, quote = quote, base
        decimals = next(token["decimals"] for token in tokens if token["symbol"] == base)
        lot = f"1e-{decimals}"
    step = Decimal(lot)
    while step < FINEST_STEP:
        step = step.scaleb(1)
    lot = f"{step:f}"
    symbol = f"{base}/{quote}"
    tick = str(tick_of(symbol, rules, Decimal(prices.get("bid") or prices.get("ask") or LOW_PRICE)))
    # An order must reach either least, and CCXT's limits must all hold. So it gets just one.
    least = dict(
        zip(rules["market"].split("/"), [rules.get("least_amount"), rules["least"]], strict=True)
    )
    number = exchange.parse_number
    fields = {
        "id": symbol,
        "symbol": symbol,
        "base": base,
        "baseId": base,
        "quote": quote,
        "quoteId": quote,
        "type": "spot",
        "spot": True,
        "margin": False,
        "active": not rules["halted"],
        "precision": {"amount": number(lot), "price": number(tick)},
        "limits": {
            "amount": {"min": number(lot if least[quote] else least[base]), "max": None},
            "cost": {"min": number(least[quote]), "max": None},
            "price": {"min": None, "max": None},
            "leverage": {"min": None, "max": None},
        },
        "info": {**prices, "rules": rules},
    }
    return Structure(exchange.safe_market_structure(fields))


def ticker(exchange: Base, prices: schemas.PricesRow, time: int | None) -> Structure:
    fields = {
        "symbol": prices["market"],
        "timestamp": time,
        "datetime": exchange.iso8601(time),
        "bid": prices.get("bid"),
        "bidVolume": prices.get("bid_size"),
        "ask": prices.get("ask"),
        "askVolume": prices.get("ask_size"),
        "info": prices,
    }
    return Structure(exchange.safe_ticker(fields))


def order_book(exchange: Base, ticker: Structure) -> Structure:
    """Depth is private, so each side has its best price and only the size that makers show."""
    hidden = exchange.options["hiddenAmount"]
    sides = {
        f"{side}s": [[ticker[side], ticker[f"{side}Volume"] or hidden]] if ticker[side] else []
        for side in ("bid", "ask")
    }
    return {
        **sides,
        "nonce": None,
        **{key: ticker[key] for key in ("symbol", "timestamp", "datetime")},
    }


def balance(exchange: Base, report: schemas.BalanceReport) -> Structure:
    total = {funds["asset"]: shown(exchange, funds["amount"]) for funds in report["balances"]}
    free = {funds["asset"]: shown(exchange, funds["amount"]) for funds in report["available"]}
    # Bots index the balance by their market's tokens, also when they hold none.
    traded = {market[side] for market in exchange.markets.values() for side in ("base", "quote")}
    accounts = {
        asset: {"total": total.get(asset, "0"), "free": free.get(asset, "0")}
        for asset in sorted(traded | total.keys())
    }
    return Structure(
        exchange.safe_balance({**accounts, "info": report, "timestamp": None, "datetime": None})
    )


def order(exchange: Base, row: schemas.OrderRow) -> Structure:
    exchange.known_orders[row["id"]] = row
    if len(exchange.known_orders) > ORDERS_REMEMBERED:
        exchange.known_orders.popitem(last=False)
    forces = {"FOK": row["fok"], "IOC": row["ioc"], "PO": row["post_only"], "GTC": True}
    paid = row.get("fill_fees")
    fee = paid and {"currency": paid["asset"], "cost": exchange.parse_number(paid["amount"])}
    fields = {
        "id": row["id"],
        "clientOrderId": row.get("request_id"),
        "timestamp": exchange.parse8601(row.get("created_at")),
        "symbol": row["market"],
        "type": "market" if row["at_market"] else "limit",
        "timeInForce": next(force for force, holds in forces.items() if holds),
        "side": row["side"],
        "price": row.get("price"),
        "triggerPrice": exchange.triggers.get(row["id"], row.get("stop")),
        "amount": shown(exchange, row["amount"]),
        "filled": shown(exchange, filled_of(row)),
        "cost": row["value"],
        "average": row.get("average_price"),
        "status": status_of(row),
        "fee": fee,
        "info": row,
    }
    return Structure(exchange.safe_order(fields))


def trade(exchange: Base, fill: schemas.NumberedFill) -> Structure:
    fields = {
        "id": str(fill["sequence"]),
        "order": fill.get("order"),
        "timestamp": exchange.parse8601(fill["time"]),
        "datetime": fill["time"],
        "symbol": fill["market"],
        "type": None,
        "takerOrMaker": "taker" if Decimal(fill["fee"]["amount"]) else "maker",
        "side": fill["side"],
        "price": fill.get("price"),
        "amount": shown(exchange, fill["base"]["amount"]),
        "cost": fill["quote"]["amount"],
        "fee": {"currency": fill["fee"]["asset"], "cost": fill["fee"]["amount"]},
        "info": fill,
    }
    return Structure(exchange.safe_trade(fields))


def latest_time(fill: schemas.NumberedFill) -> int:
    """The latest at which it can have been made."""
    return int(Base.parse8601(fill["time"])) + (BATCH_LIFE_MS if fill["approximate_time"] else 0)


def may_follow(item: Structure, since: int) -> bool:
    """An order or a trade whose time is not known must not vanish from a bot's view."""
    is_approximate = item.get("info", {}).get("approximate_time")
    time = latest_time(item["info"]) if is_approximate else item["timestamp"]
    return time is None or time >= since


def select(
    items: Sequence[Structure], symbol: str | None, since: int | None, limit: int | None
) -> list[Structure]:
    """Oldest first. The limit counts from `since`, or else back from the latest."""
    chosen = [item for item in items if symbol in (None, item["symbol"])]
    chosen = [item for item in chosen if since is None or may_follow(item, since)]
    chosen.sort(key=lambda item: item["timestamp"] or 0)
    if limit is None:
        return chosen
    if since is None:
        return chosen[max(len(chosen) - limit, 0) :]
    return chosen[: page_length([item["timestamp"] or 0 for item in chosen], since, limit)]


def page_length(times: Sequence[int], since: int, limit: int) -> int:
    """A bot goes on from a page's last time, or just after it, so no page splits a millisecond."""
    # Nor does the millisecond at `since` fill a page, or the bot would get that page for ever.
    if (at_start := bisect_right(times, since)) >= limit > 1:
        limit = at_start + 1
    return bisect_right(times, times[limit - 1]) if 0 < limit < len(times) else limit
