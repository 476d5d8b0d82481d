"""An exchange starts while the sequencers are down, and reads a cancel of all, which ends as unknown. Every clock is right.

Its first image is dated before the outage. The cancel must still end an order from just before that. In the control the exchange keeps running.
"""

from orders_market import *

OUTAGE = 15


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (trader,) = c.funded(trader="5 ETH 5 FEE")
        c.accepting()
        (sequencer,), (exchange,) = c.nodes("sequencer"), c.nodes("exchange")
        earlier = trader("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.kill(sequencer)
        if not CONTROL:
            c.kill(exchange)
            veil("cluster", "start", "--dir", c.dir, exchange["name"], must=False)
        if trader.attempt("cancel", "--all")["outcome"] != "unknown":
            raise Broken("the cancel has an outcome")
        time.sleep(OUTAGE)
        c.start(sequencer)
        c.accepting()
        status = lambda: trader("orders", earlier)["status"]
        check(within(30, lambda: status() == "cancelled"), f"the order is {status()}")
    return "the held cancel ended the order"


main(scenario)
