"""A phone's cancel of all ends as unknown while the sequencers and one exchange are down. The other exchange hears it, and then hangs.

Those nodes come back. The owner cancels all from another folder, which is done, and then places an order. That order must
outlast the return of the other exchange. The control runs the phone's command again instead.
"""

from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        (trader,) = c.funded(trader="5 ETH 5 FEE")
        c.accepting()
        phone = trader.restored("phone")
        home, other = c.exchanges()
        site = [*c.nodes("sequencer"), home]
        trader("sell", 1, "ETH/USDC", "--price", 2000, "--exchange", other["name"])
        phone("orders")
        c.kill(*site)
        if phone.attempt("cancel", "--all")["outcome"] != "unknown":
            raise Broken("the first cancel has an outcome")
        c.pause(other)
        c.start(*site)
        folder = phone if CONTROL else trader
        until(lambda: folder.attempt("cancel", "--all").code == 0, "cancel that is done")
        sell = lambda: trader.attempt("sell", 1, "ETH/USDC", "--price", 2100).json.get("id")
        later = until(sell, "later order")
        c.resume()
        has_ended = lambda: trader("orders", later)["status"] != "open"
        check(not within(8, has_ended), "the first cancel has ended a later order")
    return "the later order stands"


main(scenario)
