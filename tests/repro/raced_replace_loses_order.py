"""A `replace` that needs all the funds is on its way when another device places an order with some of them. Its refusal must leave the old order, and the other device's too."""

from losing import *
from patient import *

M = "ETH/USDC"
BOTH = [("2000", "1"), ("3000", "0.5")]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (here,) = c.funded(here="2 ETH 5 FEE")
        old = steadily(here, "sell", 1, M, "--price", 2000)["id"]
        there, replace = (
            here.restored("phone"),
            ("replace", old, "--amount", 2, "--request-id", "r"),
        )
        with Lossy(c).delaying(here, *replace) as child:
            steadily(there, "sell", "0.5", M, "--price", 3000)
        told = finish(child)
        if told.code == 3:
            told = outcome(here, *replace)
        left = sorted((row["price"], row["amount"]) for row in here("orders")["orders"])
        best = there("book", M)["ask"]
        check(
            (told.code, left, best) == (1, BOTH, "2000"),
            f"the replacement gave {told.code}, and left {left} and an ask at {best}",
        )
        return "the replacement was refused, and both orders stand"


main(scenario)
