"""A client with no funds, which opens streams only to an exchange's standbys, must not make a healthy leader give way.

A maker's daemon is served by the leader throughout. Its quote would leave the book at the change, and come back behind a later order
at its price. `control` opens the same streams to all members.
"""

from orders_market import *
from trading import *


def scenario():
    with cluster() as c:
        funds = {name: "5 ETH 10000 USDC 10 FEE" for name in ("maker", "later", "buyer")}
        maker, later, buyer = map(Daemon, c.funded(**funds))
        maker.quote(ask(2000))
        place(later, "sell", 1, 2000)
        leader, chain, key = c.leader("exchange")["name"], chain_id(c), SigningKey.generate()
        members = [node for node in c.nodes("exchange") if CONTROL or node["name"] != leader]
        began = time.monotonic()
        while time.monotonic() < began + 80 and c.leader("exchange")["name"] == leader:
            for node in members:
                Stream(c, node, chain, key).close()
            time.sleep(3)
        took = time.monotonic() - began
        time.sleep(2)
        place(buyer, "buy", 1, 2000, ioc=True)
        time.sleep(1)
        check(
            fills(maker),
            f"the lead moved from {leader} to {c.leader('exchange')['name']} after {took:.0f} s, "
            "and a later order then filled ahead of the quote",
        )
    return "a stranger cannot cost a quote its place"


main(scenario)
