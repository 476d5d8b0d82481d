"""Every gateway is dead when the exchange restarts. Its book must return, and trade once one gateway is back. In the control the gateways run."""

from snapshots import *


def scenario():
    with two_orders(gateway=2) as (c, exchange):
        with exchange.stopped():
            if not CONTROL:
                c.kill(*c.named("gateway"))
        check(within(60, lambda: best_ask(exchange.maker)), "the book is empty")
        if not CONTROL:
            c.start("gateway-0")
            c.ready("gateway-0")
        bought = take(exchange.taker, 2)
        check(bought == "1.2", f"of 1.2 ETH that rested, {bought} were sold")
        return "the book returned"


main(scenario)
