"""The operator refuses one order, which binds a standby folder too. Another is lost on its way, and the standby places it under the same request id. `balance` in the first folder must not cancel it. In the control the standby uses another id."""

from losing import *
from patient import is_put_off

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (seller,) = c.funded(seller="5 ETH 5 FEE")
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id")
        c.pause(*c.nodes("prover"))
        until(lambda: not c.status()["accepting"], "refusal", 90, 0.5)
        first = seller.attempt(*sell, "order-1")
        print(first.code, first.message)
        if not is_put_off(first):
            raise Broken(f"the first run gave {first.code}: {first.message}")
        c.resume()
        standby = seller.restored("standby")
        until(lambda: not standby.attempt(*sell[:-1]).code, "trading")
        standby("cancel", "--all")
        again = standby.attempt(*sell, "order-1")
        check(
            again.code == 1 and again["outcome"] == "refused" and not standby("orders")["orders"],
            f"the standby's repeat of a refused order gave {again.code}: {again.message}",
        )
        Lossy(c).lose(seller, *sell, "order-2")
        order = standby(*sell, "order-3" if CONTROL else "order-2")
        print(order["status"], seller("balance").json.get("warnings"))
        status = standby("orders", order["id"]).json
        print(status)
        check(
            standby("orders")["orders"],
            f"the standby's order was {order['status']}, and `balance` in the first folder cancelled it",
        )
        return "the order stands"


main(scenario)
