"""A `clientOrderId` also cancels its order, and a cancel bars an order that is on its way. The exchange restarts, so `create_order` times out while the daemon holds the call. The bot cancels by its `clientOrderId`. The order must not trade after that. In the control the exchange keeps running."""

from contextlib import suppress

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("1s", *SMALL) as c:
        bot, taker = map(Daemon, c.funded(bot="10 ETH 5 FEE", taker="90000 USDC 5 FEE"))
        exchange = veilmarket(config(bot, options={"repeatFor": 0}))
        exchange.load_markets()
        (node,) = c.nodes("exchange")
        CONTROL or c.kill(node)
        exchange.timeout = 1000
        with suppress(ccxt.RequestTimeout):
            exchange.create_order(MARKET, "limit", "sell", 1, 2000, {"clientOrderId": "mine"})
        exchange.timeout = 15000

        def cancel():
            try:
                return exchange.cancel_order(None, MARKET, {"clientOrderId": "mine"})["status"]
            except ccxt.OrderNotFound as error:
                return f"OrderNotFound ({error})"
            except ccxt.NetworkError:
                return None

        said = until(cancel, "answer to the cancel")
        CONTROL or c.start(node)
        within(8, lambda: book(taker)["ask"])
        filled = take(taker, "buy", 1, 2000)["filled"]
        check(
            filled == "0",
            f"the cancel gave {said}, and the order then opened and sold {filled} ETH",
        )
        return "the cancelled order did not trade"


main(scenario)
