"""Two of three ledger replicas are down when the sequencer restarts. A cancel needs no ledger, so it must work. The control restarts nothing."""

from fleet import *


def scenario():
    with fleet(ledger=3, sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.kill("ledger-1", "ledger-2")
        if not CONTROL:
            c.stop("sequencer-0")
            c.start("sequencer-0")
            c.ready("sequencer-0")
        cancel = alice.attempt("cancel", order)
        check(not cancel.code, f"the cancel is not done: {cancel.message}")
        return "the order was cancelled with no majority of the ledger"


main(scenario)
