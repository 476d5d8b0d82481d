"""`watch_orders` does not follow quotes, and gives an order's real terms. A second device quotes 1 ETH at 2010, with a limit of 1900. In the control it places a plain order for 1 ETH at 2010."""

import asyncio

from clients_common import *

use_client()
from veilmarket.ccxt.pro import veilmarket


async def watch(bot, act):
    exchange, told = veilmarket(config(bot)), []
    try:
        for step in (act, lambda: None):
            with suppress(TimeoutError):
                while True:
                    told += await asyncio.wait_for(exchange.watch_orders(), 3)
            step()
        return told, await exchange.fetch_open_orders()
    finally:
        await exchange.close()


def scenario():
    with cluster("2s", *SMALL) as c:
        (wallet,) = c.funded(bot="10 ETH 5 FEE")
        c.accepting()
        bot, other = Daemon(wallet), Daemon(wallet.restored("other"))

        def act():
            order(other, "sell", 1, 2010) if CONTROL else other.quote(ask(2010, limit="1900"))

        told, listed = asyncio.run(watch(bot, act))
        extra = {it["id"] for it in told} - {it["id"] for it in listed}
        shown = [(it["status"], it["amount"], it["price"]) for it in told if it["id"] in extra]
        check(not extra, f"watch_orders gave {shown}, which fetch_open_orders does not list")
        return "the stream told only of listed orders"


main(scenario)
