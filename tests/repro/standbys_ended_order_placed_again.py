"""An order with a request id is lost on its way to one exchange. A standby places it on another, where it ends. The first folder's rerun must find it."""

from losing import *
from patient import *

M = "ETH/USDC"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        funds = "5 ETH 5 FEE"
        *firsts, taker = c.funded(cancelled=funds, filled=funds, taker="9000 USDC 5 FEE")
        second = c.exchanges()[1]
        there = ("--exchange", second["name"])
        sell = ("sell", 1, M, "--price", 2000, "--request-id", "r")
        for first in firsts:
            name = first.dir.name
            standby = first.restored(f"{name}-standby")
            # Or the first folder would have the id barred there.
            veil("cluster", "stop", "--dir", c.dir, second["name"])
            c.accepting()
            Lossy(c).lose(first, *sell)
            c.start(second)
            until(lambda: not taker.attempt("book", M, *there).code, "second exchange")
            # An exchange that has only just started may put an order off, which uses its id up.
            steadily(taker, "cancel", steadily(taker, "buy", 1, M, "--price", 1, *there)["id"])
            c.accepting()
            order = steadily(standby, *sell, *there)["id"]
            if name == "cancelled":
                steadily(standby, "cancel", order)
            else:
                steadily(taker, "buy", 1, M, "--price", 2000, "--ioc", *there)
            again = steadily(first, *sell, "--exchange", c.exchanges()[0]["name"])
            listed = [(it["id"], it["status"]) for it in first("orders", "--all")["orders"]]
            named = [row["order"] for row in first.history("trade")]
            check(
                (again["id"], listed) == (order, [(order, name)]),
                f"{order} was {name}, the rerun gave {again['id']} {again['status']}, `orders --all` has {listed} and `history` {named}",
            )
            steadily(first, "cancel", "--all")
        return "each rerun found the standby's order"


main(scenario)
