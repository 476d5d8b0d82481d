"""A local cluster of VEIL_OLD (0.6.0) with a maker is upgraded by docs/upgrading.md, with `cluster restart`. The maker must go on replacing an order
that has filled. In the control the cluster is stopped and started with the new program instead."""

import lib
from fleet import *

NEW = lib.VEIL


def scenario():
    use(OLD)
    with cluster("1s", "--maker") as c:
        use(NEW)
        (alice,) = c.funded(alice="10000000 USDC 5 FEE")
        if CONTROL:
            c.down(), c.up(), c.accepting()
        else:
            veil("cluster", "restart", "--dir", c.dir)
        veil("cluster", "raise-formats", "--dir", c.dir, "--yes")
        c.operator("upgrade")
        c.blocks(6)

        best_ask = lambda: alice("book", "ETH/USDC")["ask"]
        price = until(best_ask, "ask of the maker")
        say("bought", alice("buy", 1000, "ETH/USDC", "--price", price, "--ioc")["filled"], "ETH")
        time.sleep(2)
        check(
            within(30, best_ask),
            "30 s after its ask had filled the maker has placed no other, "
            f"while the status says that it is {c.status()['maker']}",
        )
        return "the maker quoted again"


main(scenario)
