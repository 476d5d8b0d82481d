"""After `watch_orders` has failed, its next call first returns the order updates that were missed. The gateway hangs as the stream starts, so its feed opens and its first list fails. The bot then sells, and watches again. In the control the gateway does not hang."""

import asyncio

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt.pro import veilmarket


async def updates(exchange, seconds):
    told = []
    with suppress(TimeoutError):
        while True:
            told += await asyncio.wait_for(exchange.watch_orders(), seconds)
    return told


async def trade(c, bot):
    exchange = veilmarket(config(bot))
    try:
        await exchange.load_markets()
        CONTROL or c.pause(*c.nodes("gateway"))
        try:
            await updates(exchange, 2 if CONTROL else 30)
            check(CONTROL, "(setup) the stream did not fail")
        except ccxt.ExchangeNotAvailable:
            pass
        c.resume()
        until(lambda: bot.get("/orders")["up_to_date"], "current list")
        c.accepting()
        sale = await exchange.create_order(MARKET, "limit", "sell", 1, 2000)
        until(lambda: bot.get(f"/orders/{sale['id']}")["status"] == "filled", "fill")
        told = [it["status"] for it in await updates(exchange, 5) if it["id"] == sale["id"]]
        check("closed" in told, f"an order sold 1 ETH, and watch_orders told {told} of it")
    finally:
        await exchange.close()


def scenario():
    with cluster("2s", *SMALL) as c:
        maker, bot = map(Daemon, c.funded(maker="90000 USDC 5 FEE", bot="10 ETH 5 FEE"))
        c.accepting()
        order(maker, "buy", 5, 2000)
        asyncio.run(trade(c, bot))
        return "watch_orders told of the sale"


main(scenario)
