"""After a failed connection, a `watch_` call first returns what was missed. A bot starts its streams while the daemon restarts, so they raise `ExchangeNotAvailable`. Its order fills before it calls them again. They must tell of it. In the control the streams had opened before the restart."""

import asyncio
from contextlib import suppress

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt.pro import veilmarket


async def news(watch, seconds):
    with suppress(TimeoutError, ccxt.ExchangeNotAvailable):
        return await asyncio.wait_for(watch(), seconds)
    return []


async def play(wallet):
    daemon = Daemon(wallet)
    bot = veilmarket(config(daemon))
    await bot.load_markets()
    watches = bot.watch_my_trades, bot.watch_orders
    for watch in watches if CONTROL else ():
        await news(watch, 2)
    daemon.child.terminate()
    daemon.child.wait()
    for watch in watches:
        await news(watch, 2)
    daemon = Daemon(wallet)
    bot.urls, bot.token = config(daemon)["urls"], daemon.token
    placed = await bot.create_order(MARKET, "limit", "sell", 1, 2000)
    silent = [watch.__name__ for watch in watches if not await news(watch, 8)]
    await bot.close()
    check(
        not silent,
        f"the order sold {placed['filled']} ETH, and {' and '.join(silent)} never told of it",
    )


def scenario():
    with cluster("2s", *SMALL) as c:
        bot, maker = c.funded(bot="10 ETH 5 FEE", maker="90000 USDC 5 FEE")
        maker("buy", 1, MARKET, "--price", 2000)
        asyncio.run(play(bot))
        return "both streams told of the trade"


main(scenario)
