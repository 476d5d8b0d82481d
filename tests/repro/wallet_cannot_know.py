"""An order never trades, and a rebuild then loses its id. A copy of its folder must not place it again. The finding is in docs/known-issues.md. The control has no rebuild."""

from fleet import *
from patient import steadily


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (trader,) = c.funded(trader="20 ETH 1 FEE")
        copy = trader.copy("copy")
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--ioc", "--request-id", "order-1")
        steadily(trader, *sell)
        c.quiet(trader)
        if not CONTROL:
            c.kill("sequencer-0")
            c.wipe("sequencer-0")
            c.start("sequencer-0")
            until(lambda: "rebuild" in (c.status()["refusing"] or ""), "call for a rebuild")
            c.rebuild("--yes", timeout=300)
            c.trading()
        check(steadily(copy, *sell)["repeated"], "an order with no fill was placed again")
        return "the wallet knew of the order"


main(scenario)
