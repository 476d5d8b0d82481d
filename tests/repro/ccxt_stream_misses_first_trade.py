"""The first call of a `watch_` method starts its stream. A bot starts `watch_my_trades` and `watch_orders`, and then buys. Both must tell of that purchase. In the control the bot sleeps for a second before it buys."""

import asyncio

from clients_common import *

use_client()
from veilmarket.ccxt.pro import veilmarket

STARTS = 15


async def missed(daemon):
    exchange = veilmarket(config(daemon))
    await exchange.load_markets()
    names = "watch_my_trades", "watch_orders"
    watches = {name: asyncio.create_task(getattr(exchange, name)()) for name in names}
    await asyncio.sleep(1 if CONTROL else 0)
    if not (await exchange.create_order(MARKET, "market", "buy", 0.01))["filled"]:
        raise Broken("the purchase did not trade")
    await asyncio.wait(watches.values(), timeout=2)
    silent = [name for name, watch in watches.items() if watch.cancel()]
    await exchange.close()
    return silent


def scenario():
    with cluster("1s", *SMALL) as c:
        maker, bot = map(Daemon, c.funded(maker="10 ETH 5 FEE", bot="90000 USDC 5 FEE"))
        order(maker, "sell", 5, 2000)
        until(lambda: book(bot)["ask"], "ask")
        silent = [name for _ in range(STARTS) for name in asyncio.run(missed(bot))]
        for name in sorted(set(silent)):
            check(
                False,
                f"{name} never told of the purchase in {silent.count(name)} of {STARTS} starts",
            )
        return "every stream told of the purchase"


main(scenario)
