"""After any error but `RequestTimeout`, a CCXT call has not taken effect. A bot with a limited token and a timeout of 2 s sends 300 orders in 3 s, and reads a price with each, while the exchange hangs for those 3 s. No order whose call raised another error may be open. In the control the bot has the daemon's own token."""

import asyncio

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt.async_support import veilmarket

ORDERS = 300


async def trade(c, settings):
    exchange = veilmarket(settings)
    try:
        await exchange.load_markets()
        c.pause(*c.exchanges())
        placing, reading = [], []
        for n in range(ORDERS):
            params = {"clientOrderId": f"order-{n}"}
            sale = exchange.create_order(MARKET, "limit", "sell", 0.01, 3000 + n, params)
            placing.append(asyncio.create_task(sale))
            reading.append(asyncio.create_task(exchange.fetch_ticker(MARKET)))
            await asyncio.sleep(0.01)
        c.resume()
        await asyncio.gather(*reading, return_exceptions=True)
        return await asyncio.gather(*placing, return_exceptions=True)
    finally:
        await exchange.close()


def scenario():
    with cluster("4s", *SMALL) as c:
        (wallet,) = c.funded(bot="10 ETH 5 FEE")
        c.accepting()
        limited = wallet("token", "add", "bot", "--market", f"{MARKET},min-sell=1900")["token"]
        bot = Daemon(wallet)
        book(bot)
        settings = config(bot, timeout=2000) | ({} if CONTROL else {"token": limited})
        results = asyncio.run(trade(c, settings))
        time.sleep(10)
        listed = {row["request_id"] for row in bot.get("/orders")["orders"]}
        check(listed, "(setup) no order was placed")
        denied = [
            result
            for n, result in enumerate(results)
            if f"order-{n}" in listed
            and isinstance(result, Exception)
            and not isinstance(result, ccxt.RequestTimeout)
        ]
        check(not denied, f"{len(denied)} orders are open although their calls raised {denied[:1]}")
        return f"none of {len(listed)} open orders was denied"


main(scenario)
