"""An order is lost on its way, and stays `unknown` because the operator is down. A standby folder then places it under the same request id. `balance` in the first folder must not cancel it. In the control the standby uses another id."""

from losing import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (seller,) = c.funded(seller="5 ETH 5 FEE")
        standby = seller.restored("standby")
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id")
        child = Lossy(c).start(seller, *sell, "order-1")
        away = [*c.nodes("sequencer"), *c.nodes("gateway"), *c.nodes("exchange")]
        c.kill(*away)
        first = finish(child)
        print(first.code, first.message)
        c.start(*away)
        until(lambda: not standby.attempt(*sell[:-1]).code, "trading")
        standby("cancel", "--all")
        order = standby(*sell, "order-2" if CONTROL else "order-1")
        seller("balance")
        print(standby("orders", order["id"]).json)
        check(standby("orders")["orders"], "`balance` cancelled the standby's order")
        return "the order stands"


main(scenario)
