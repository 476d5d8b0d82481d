"""A market is halted, and the sequencer then goes back to an earlier backup. No order may be taken there. In the control it only restarts."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.quiet(alice)
        c.back_up("sequencer-0")
        c.trading()
        c.operator("market", "ETH/USDC", "--halt")
        c.stop("sequencer-0")
        if not CONTROL:
            c.restore("sequencer-0")
        c.start("sequencer-0")
        c.trading()

        def verdict():
            sale = alice.attempt("sell", 1, "ETH/USDC", "--price", 200)
            return (not sale.code or "halt" in sale.message) and sale

        sale = until(verdict, "an answer to the order", 120, 1)
        check(sale.code, "the restored sequencer took an order in a halted market")
        return "the halt held"


main(scenario)
