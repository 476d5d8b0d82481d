"""A local cluster of VEIL_OLD (0.6.0) is upgraded step by step. A shown size must get a clear error until the last step, and then work."""

import lib
from fleet import *

NEW = lib.VEIL


def scenario():
    use(OLD)
    with cluster("1s") as c:
        use(NEW)
        (alice,) = c.funded(alice="10 ETH 1 FEE")
        sale = "sell", 2, "ETH/USDC", "--price", 2000, "--show", 1, "--request-id", "sale"
        for step, when in [
            (("restart",), "on the old release"),
            (("raise-formats", "--yes"), "at format level 2"),
        ]:
            said = alice(*sale, must=False)
            check(said.code and "operator upgrade" in said.message, f"{when}: {said.message}")
            veil("cluster", *step, "--dir", c.dir)
        c.operator("upgrade")
        check(alice(*sale)["show"] == "1", "after the upgrade the order shows no size")
        check(alice("book", "ETH/USDC")["ask_size"] == "1", "the book has no size")
        return "a size was refused until the upgrade, and then shown"


main(scenario)
