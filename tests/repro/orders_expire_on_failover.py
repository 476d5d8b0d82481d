"""A change of the exchange's leader ends resting orders as expired if one member's clock is wrong."""

from faulty import *


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        clock, slow = Clock(c), c.nodes("exchange")[0]
        clock.set(0 if CONTROL else -2 * 3600)
        stop(c, slow)
        start(c, slow, clock.env)
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        make_lead(c, slow["name"])
        placed = time.monotonic()
        alice("sell", 1, "ETH/USDC", "--price", 2000, "--expires", "1h")
        check(len(alice("orders")["orders"]) == 1, "(setup) the order did not rest")

        # The member whose clock is two hours behind is stopped, and one with a true clock takes over.
        stop(c, slow)
        c.leader("exchange")
        time.sleep(2)
        (order,) = alice("orders", "--all")["orders"]
        check(
            order["status"] == "open",
            f"an order for an hour was {order['status']} after {time.monotonic() - placed:.0f} s: {order.get('reason')}",
        )
        return "the order outlasted the change of leader"


main(scenario)
