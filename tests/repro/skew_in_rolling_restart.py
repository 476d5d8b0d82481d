"""A rolling restart of an exchange must expire no order, even if one member's clock is wrong."""

from faulty import *


def scenario():
    with cluster("4s", "--sequencers", 1) as c:
        clock, members = Clock(c), c.nodes("exchange")
        clock.set(0 if CONTROL else -2 * 3600)
        stop(c, members[0])
        start(c, members[0], clock.env)
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        alice("sell", 1, "ETH/USDC", "--price", 2000, "--expires", "1h")
        for member in members * 4:
            stop(c, member)
            start(c, member, *([clock.env] if member is members[0] else []))
            c.leader("exchange")
        (order,) = alice("orders", "--all")["orders"]
        check(order["status"] == "open", f"an order for an hour is {order['status']}")
        return "the order outlasted twelve restarts"


main(scenario)
