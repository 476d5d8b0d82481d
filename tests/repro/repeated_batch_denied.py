"""A repeat that cannot reach the wallet says nothing of the first attempt, so its outcome stays unknown. A batch with an order and a CCXT cancel reach the sequencer as it hangs, the daemon dies, and the same clients repeat both. In the control the order goes to `/orders` and the cancel through the typed client."""

import asyncio

from clients_common import *

use_client()
import ccxt
import veilmarket as typed
from veilmarket.ccxt.async_support import veilmarket

SALE = {"request_id": "sale", "market": MARKET, "side": "sell", "amount": "1", "price": "3100"}


async def attempts(c, bot, old):
    exchange = veilmarket(config(bot, options={"repeatFor": 500}))
    async with typed.Wallet(f"http://127.0.0.1:{bot.port}", bot.token, repeat_for=0.5) as wallet:

        def both():
            if CONTROL:
                calls = wallet.place(**SALE), wallet.cancel(request_id="cancel", id=old)
            else:
                batch = wallet.call("POST", "/batch", {"calls": [{"place": SALE}]})
                calls = batch, exchange.cancel_order(old)
            return asyncio.gather(*calls, return_exceptions=True)

        await wallet.orders()
        c.pause(c.leader("sequencer"))
        first = both()
        await asyncio.sleep(0.3)
        bot.kill()
        c.resume()
        results = await first, await both()
    await exchange.close()
    return results


def scenario():
    with cluster("2s", *SMALL) as c:
        (wallet,) = c.funded(bot="10 ETH 5 FEE")
        c.accepting()
        bot = Daemon(wallet)
        old = order(bot, "sell", 1, 3000)["id"]
        first, again = asyncio.run(attempts(c, bot, old))
        unknown = (typed.OutcomeUnknown, ccxt.RequestTimeout)
        prices = [row["price"] for row in wallet("orders")["orders"]]
        if prices != ["3100"] or not all(isinstance(it, unknown) for it in first):
            raise Broken(f"the first attempts gave {first}, and left orders at {prices}")
        for what, error in zip(("order was placed", "order was cancelled"), again, strict=True):
            check(isinstance(error, unknown), f"the {what}, and the repeat raised {error!r}")
        return "both repeats left the outcome unknown"


main(scenario)
