"""`watch_orders` tells of each update of an order that it has listed as open. It lists a quote, which is then bought whole. In the control it is a plain order."""

import asyncio
from contextlib import suppress

from clients_common import *

use_client()
from veilmarket.ccxt.pro import veilmarket


async def play(maker, taker):
    order(maker, "sell", 1, 3000)
    order(maker, "sell", 1, 2000) if CONTROL else maker.quote(ask(2000))
    exchange = veilmarket(config(maker))
    latest = {it["price"]: it["status"] for it in await exchange.watch_orders()}
    take(taker, "buy", 1, 2000)
    with suppress(TimeoutError):
        async with asyncio.timeout(8):
            while latest.get(2000) == "open":
                latest |= {it["price"]: it["status"] for it in await exchange.watch_orders()}
    check(
        latest.get(2000) != "open",
        "watch_orders listed a quote as open, and never told that it sold",
    )
    await exchange.close()


def scenario():
    with cluster("1s", *SMALL) as c:
        asyncio.run(play(*map(Daemon, c.funded(maker="10 ETH 5 FEE", taker="90000 USDC 5 FEE"))))
        return "the stream told of the end"


main(scenario)
