"""The exchange for asyncio, with CCXT Pro's streaming calls."""

import asyncio

import ccxt

from ..client import Client
from . import async_support, structures
from .base import Params, Structure, ccxt_errors, read_params
from .markets import load
from .prices import Prices
from .streams import Balances, Events, Orders, Stream, Trades

SUPPORTED = "ws watchBalance watchBidsAsks watchMyTrades watchOrderBook watchOrders watchTicker watchTickers"


class veilmarket(async_support.veilmarket):
    def __init__(self, config: Structure | None = None) -> None:
        super().__init__(config)
        self._streams: dict[tuple[object, ...], Stream] = {}
        self._prices = Prices(self)

    def describe(self) -> Structure:
        additions = {"pro": True, "has": dict.fromkeys(SUPPORTED.split(), True)}
        return Structure(self.deep_extend(super().describe(), additions))

    async def close(self, clean_instance_data: bool = False) -> None:
        for follower in [self._prices, *self._streams.values()]:
            await follower.close()
        await super().close(clean_instance_data)

    async def trader(self) -> Client:
        # A task that the bot has just made for a stream must first get to start it.
        await asyncio.sleep(0)
        for stream in list(self._streams.values()):
            if isinstance(stream, Events):
                await stream.has_begun.wait()
        return self.wallet()

    async def _watch(
        self,
        kind: type[Stream],
        symbols: list[str],
        params: Params,
        since: int | None = None,
        limit: int | None = None,
    ) -> list[Structure]:
        read_params(params)
        if (key := (kind, *symbols)) not in self._streams:
            self._streams[key] = kind(self, symbols)
        stream = self._streams[key]
        # Trades go on while the markets are loaded.
        stream.start()
        with ccxt_errors():
            try:
                await load(self, *symbols)
            except ccxt.BadSymbol:
                await self._streams.pop(key, stream).close()
                raise
            while True:
                updates = await stream.read(limit or None)
                if since is not None:
                    updates = [it for it in updates if structures.may_follow(it, since)]
                if updates:
                    return updates

    async def _watch_prices(
        self, purpose: str, symbols: list[str], params: Params
    ) -> dict[str, Structure]:
        read_params(params)
        with ccxt_errors():
            await load(self, *symbols)
            return await self._prices.read(purpose, symbols)

    async def watch_tickers(
        self, symbols: list[str] | None = None, params: Params = None
    ) -> dict[str, Structure]:
        return await self._watch_prices(
            "tickers", symbols or list(await self.load_markets()), params
        )

    async def watch_bids_asks(
        self, symbols: list[str] | None = None, params: Params = None
    ) -> dict[str, Structure]:
        return await self._watch_prices(
            "bids and asks", symbols or list(await self.load_markets()), params
        )

    async def watch_ticker(self, symbol: str, params: Params = None) -> Structure:
        return (await self._watch_prices("ticker", [symbol], params))[symbol]

    async def watch_order_book(
        self, symbol: str, limit: int | None = None, params: Params = None
    ) -> Structure:
        return structures.order_book(
            self, (await self._watch_prices("book", [symbol], params))[symbol]
        )

    async def watch_balance(self, params: Params = None) -> Structure:
        return (await self._watch(Balances, [], params))[-1]

    async def watch_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> list[Structure]:
        return await self._watch(Orders, [symbol] if symbol else [], params, since, limit)

    async def watch_my_trades(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Params = None,
    ) -> list[Structure]:
        return await self._watch(Trades, [symbol] if symbol else [], params, since, limit)
