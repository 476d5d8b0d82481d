"""Markets and their prices. Any two tokens make a market, so only some can be listed."""

import ccxt

from . import structures
from .base import Base, Params, Structure, read_params

# A chain may have a thousand tokens, and each listed market costs a call.
TOKENS_LISTED = 8


async def fetch_currencies(exchange: Base, params: Params = None) -> dict[str, Structure]:
    read_params(params)
    report = await exchange.wallet().markets()
    currencies = {it["symbol"]: structures.currency(exchange, it) for it in report["tokens"]}
    currencies[report["fee"]["asset"]]["info"]["fee"] = report["fee"]["amount"]
    return currencies


async def fetch_markets(exchange: Base, params: Params = None) -> list[Structure]:
    """Those that have resting orders, those in the options, and the first tokens against dollars."""
    read_params(params)
    report = await exchange.wallet().markets()
    tokens = [token["symbol"] for token in report["tokens"]]
    dollars = [token for token in tokens if "USD" in token.upper()][:1]
    shown = {prices["market"]: prices for prices in report.get("markets") or []}
    # A reload keeps those that calls have added.
    symbols = [*shown, *exchange.options["markets"], *(exchange.markets or ())]
    symbols += [
        f"{base}/{quote}" for quote in dollars for base in tokens[:TOKENS_LISTED] if base != quote
    ]
    rules = {symbol: await exchange.wallet().rules(symbol) for symbol in dict.fromkeys(symbols)}
    return [
        structures.market(exchange, shown.get(it, {"market": it}), rules[it], report["tokens"])
        for it in rules
    ]


async def load(exchange: Base, *symbols: str | None) -> None:
    """Loads the markets, and adds those of `symbols` that were not listed."""
    if not exchange.markets:
        listed, currencies = await fetch_markets(exchange), await fetch_currencies(exchange)
        # Another task may have added a market meanwhile.
        exchange.set_markets(exchange.markets or listed, currencies)
    for symbol in symbols:
        if symbol is None or symbol in exchange.markets:
            continue
        base, _, quote = symbol.partition("/")
        if base == quote or not {base, quote} <= exchange.currencies.keys():
            raise ccxt.BadSymbol(f"veilmarket: there is no market {symbol}")
        tokens = [exchange.currencies[base]["info"]]
        rules = await exchange.wallet().rules(symbol)
        market = structures.market(exchange, {"market": symbol}, rules, tokens)
        exchange.set_markets({**exchange.markets, symbol: market}, exchange.currencies)


async def fetch_ticker(exchange: Base, symbol: str, params: Params = None) -> Structure:
    read_params(params)
    return (await fetch_tickers(exchange, [symbol]))[symbol]


async def fetch_tickers(
    exchange: Base, symbols: list[str] | None = None, params: Params = None
) -> dict[str, Structure]:
    # Bots ask for each type of market in turn, and all of these are spot markets.
    if read_params(params, "type").get("type", "spot") != "spot":
        return {}
    await load(exchange, *symbols or [])
    tickers = {}
    for symbol in symbols or exchange.symbols:
        asked, book = exchange.milliseconds(), await exchange.wallet().book(symbol)
        tickers[book["market"]] = structures.ticker(exchange, book, asked)
    return tickers


async def fetch_order_book(
    exchange: Base, symbol: str, limit: int | None = None, params: Params = None
) -> Structure:
    return structures.order_book(exchange, await fetch_ticker(exchange, symbol, params))


async def fetch_trading_fees(exchange: Base, params: Params = None) -> dict[str, Structure]:
    """The fee is an amount of FEE for each fill. CCXT's rates are of the trade's value, so they are 0."""
    read_params(params)
    await load(exchange)
    info = {"taker_fee": (await exchange.wallet().markets())["fee"]}
    return {it: {"symbol": it, **exchange.fees["trading"], "info": info} for it in exchange.symbols}


async def fetch_trading_fee(exchange: Base, symbol: str, params: Params = None) -> Structure:
    await load(exchange, symbol)
    return (await fetch_trading_fees(exchange, params))[symbol]


async def fetch_time(exchange: Base, params: Params = None) -> int:
    read_params(params)
    return await exchange.wallet().time_ms()


async def fetch_status(exchange: Base, params: Params = None) -> Structure:
    """It is `ok` while every exchange that the wallet uses has a leader that answers."""
    read_params(params)
    report = await exchange.wallet().markets()
    return {
        "status": "error" if report.get("markets") is None else "ok",
        "updated": exchange.milliseconds(),
        "eta": None,
        "url": None,
        "info": {"delayed_exchanges": report["delayed_exchanges"]},
    }
