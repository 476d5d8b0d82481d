"""A command cancels all orders while the sequencers are down, and ends as unknown. Its exchange gives them the request when they are back.

That must end every order, even for a folder that has seen none of them. Its repeat must leave an order that was placed since.
The control has no outage.
"""

from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        (trader,) = c.funded(trader="5 ETH 5 FEE")
        c.accepting()
        phone = trader.restored("phone")
        phone("orders")

        def sell(price):
            return trader("sell", 1, "ETH/USDC", "--price", price)["id"]

        def status(id):
            return trader("orders", id)["status"]

        first, sequencers = sell(2000), [] if CONTROL else c.nodes("sequencer")
        c.kill(*sequencers)
        phone.attempt("cancel", "--all", "--request-id", "all")
        c.start(*sequencers)
        c.accepting()
        until(lambda: status(first) == "cancelled", "end of the first order", 30)
        later = sell(2100)
        phone.attempt("cancel", "--all", "--request-id", "all")
        check(status(later) == "open", "the repeat has ended a later order")
    return "the repeat left the later order alone"


main(scenario)
