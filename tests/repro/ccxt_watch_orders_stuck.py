"""After a lost feed, the next `watch_orders` connects again. The stream starts while an order waits for an exchange that is down, and that order then fails. After a later restart of the daemon, the stream must tell of a new order. In the control no order waits."""

import asyncio
from contextlib import suppress

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt.pro import veilmarket


def serve(owner, address):
    """A daemon whose address and token outlast a restart."""
    child = owner.spawn("serve", "--listen", address)
    child.stdout.readline()
    return child


async def play(c, owner):
    address, ENV["VEIL_TOKEN"] = free_address(), uuid.uuid4().hex
    daemon = serve(owner, address)
    settings = {"urls": {"api": f"http://{address}"}, "token": ENV["VEIL_TOKEN"], "timeout": 20000}
    exchange = veilmarket(settings)
    await exchange.create_order(MARKET, "limit", "sell", 1, 2000)
    (node,) = c.nodes("exchange")
    c.kill(node)
    waiting = CONTROL or asyncio.create_task(
        exchange.create_order(MARKET, "limit", "sell", 1, 2001)
    )
    await asyncio.sleep(4)
    await exchange.watch_orders()
    with suppress(ccxt.ExchangeNotAvailable):
        CONTROL or await waiting
    c.start(node)
    daemon.terminate()
    daemon.wait()
    serve(owner, address)
    await asyncio.sleep(2)
    new, told, errors = await exchange.create_order(MARKET, "limit", "sell", 1, 2002), [], []
    while new["id"] not in told and len(errors) < 10:
        try:
            told += [it["id"] for it in await asyncio.wait_for(exchange.watch_orders(), 5)]
        except (ccxt.BaseError, TimeoutError) as error:
            errors.append(error)
            await asyncio.sleep(0.5)
    check(new["id"] in told, f"watch_orders failed 10 times in a row, last with {errors[-1:]}")
    await exchange.close()


def scenario():
    with cluster("1s", *SMALL) as c:
        asyncio.run(play(c, *c.funded(owner="10 ETH 5 FEE")))
        return "the stream went on"


main(scenario)
