"""Another device's order trades while the daemon restarts. The daemon has its fill, but no list or stream has the order.

`/orders?all=true` says that it leaves nothing out. With `control`, the order trades just after the restart."""

from clients_common import *

use_client()

import asyncio

import ccxt
from veilmarket.ccxt.pro import veilmarket


async def watch(bot, told):
    while True:
        try:
            told += await bot.watch_orders()
        except (ccxt.ExchangeNotAvailable, ccxt.AuthenticationError):
            await asyncio.sleep(0.2)
        except ccxt.InvalidNonce:
            told.append({"id": "gap"})


async def play(alice, laptop):
    daemon, told = Daemon(alice), []
    bot = veilmarket(config(daemon))
    watching = asyncio.create_task(watch(bot, told))
    own = await bot.create_order(MARKET, "limit", "sell", 1, 3000)
    await asyncio.sleep(1)
    if [it["id"] for it in told] != [own["id"]]:
        raise Broken("the stream did not start")

    sell = lambda: laptop("sell", 2, MARKET, "--price", 1900)["id"]
    daemon.child.terminate()
    daemon.child.wait()
    sold = CONTROL or sell()
    daemon = Daemon(alice)
    bot.urls["api"], bot.token = f"http://127.0.0.1:{daemon.port}", daemon.token
    await asyncio.sleep(2)
    sold = sell() if CONTROL else sold
    await asyncio.sleep(8)

    if [it["order"] for it in await bot.fetch_my_trades()] != [sold]:
        raise Broken("the daemon lacks the fill")
    closed, listed = await bot.fetch_closed_orders(), daemon.get("/orders?all=true")
    check(
        any(it["id"] in (sold, "gap") for it in told),
        "watch_orders never told of the order that sold 2 ETH, and raised no InvalidNonce",
    )
    check(closed, "fetch_closed_orders is empty, although fetch_my_trades names a filled order")
    check(
        sold in [it["id"] for it in listed["orders"]] or listed["cut_at"],
        f"/orders?all=true lacks it, with cut_at null and up_to_date {listed['up_to_date']}",
    )
    watching.cancel()
    await bot.close()


def scenario():
    with cluster("500ms", *SMALL) as c:
        alice, bob = c.funded(alice="10 ETH 1 FEE", bob="10000 USDC 1 FEE")
        bob("buy", 5, MARKET, "--price", 1900)
        asyncio.run(play(alice, alice.restored("laptop")))
        return "the order that traded was listed and streamed"


main(scenario)
