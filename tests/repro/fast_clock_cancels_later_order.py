"""A phone's clock is an hour ahead, and its cancel of all ends as unknown in an outage. One exchange reads it, and then hangs.

The owner later places an order elsewhere, which must outlast the return of that exchange. In the control the phone's clock is right.
"""

from faulty import Clock
from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        (trader,) = c.funded(trader="5 ETH 5 FEE")
        c.accepting()
        phone, clock = trader.restored("phone"), Clock(c)
        clock.set(0 if CONTROL else 3600)
        home, other = c.exchanges()
        site = [*c.nodes("sequencer"), home]
        trader("sell", 1, "ETH/USDC", "--price", 2000, "--exchange", other["name"])
        phone("orders")
        c.kill(*site)
        if phone.attempt("cancel", "--all", env=clock.env)["outcome"] != "unknown":
            raise Broken("the cancel has an outcome")
        c.pause(other)
        c.start(*site)
        sell = lambda: trader.attempt("sell", 1, "ETH/USDC", "--price", 2100).json.get("id")
        later = until(sell, "later order")
        c.resume()
        has_ended = lambda: trader("orders", later)["status"] != "open"
        check(not within(8, has_ended), "the cancel has ended a later order")
    return "the later order stands"


main(scenario)
