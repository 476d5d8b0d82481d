"""The only builder is down when the sequencer restarts. A cancel needs no builder, so it must work. The control restarts nothing."""

from fleet import *


def scenario():
    with fleet(sequencer=1, builder=1, exchange=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.kill("builder-0")
        if not CONTROL:
            c.stop("sequencer-0")
            c.start("sequencer-0")
            c.ready("sequencer-0")
        c.blocks(8)
        cancel = alice.attempt("cancel", order)
        check(not cancel.code, f"the cancel is not done: {cancel.message}")
        return "the order was cancelled with no builder"


main(scenario)
