"""Markets and their prices. Any two tokens make a market, so only some can be listed."""

import ccxt

from . import structures
from .base import Base, Params, Structure, read_params

# A chain may have a thousand tokens, and each listed market costs a call.
TOKENS_LISTED = 8


async def fetch_currencies(exchange: Base, params: Params = None) -> dict[str, Structure]:
    read_params(params)
    tokens = (await exchange.wallet().markets())["tokens"]
    return {token["symbol"]: structures.currency(exchange, token) for token in tokens}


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
    return (await fetch_tickers(exchange, [symbol], params))[symbol]


async def fetch_tickers(
    exchange: Base, symbols: list[str] | None = None, params: Params = None
) -> dict[str, Structure]:
    read_params(params)
    await load(exchange, *symbols or [])
    tickers = {}
    for symbol in symbols or exchange.symbols:
        asked, book = exchange.milliseconds(), await exchange.wallet().book(symbol)
        tickers[book["market"]] = structures.ticker(exchange, book, asked)
    return tickers


async def fetch_order_book(
    exchange: Base, symbol: str, limit: int | None = None, params: Params = None
) -> Structure:
    return structures.order_book(await fetch_ticker(exchange, symbol, params))
