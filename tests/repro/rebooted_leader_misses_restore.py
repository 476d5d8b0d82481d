"""An order is cancelled, and all sequencers then go back to an earlier backup. Two of their machines have rebooted, and one of those leads. The third's memo shows the loss, so `orders resume` must not let the cancelled order trade.

In the control no machine reboots."""

from fleet import *
from taking import take


def scenario():
    with fleet(exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.quiet(alice, bob)
        witness, *rebooted = group = c.named("sequencer")
        for name in group:
            c.back_up(name)
        c.trading()
        say("cancel:", alice("cancel", order)["outcome"])
        c.blocks(2)
        (c.kill if CONTROL else c.cut_power)(*rebooted)
        c.kill(witness)
        c.reset_witnesses()
        # With no ledger, whoever leads first can do nothing about the loss.
        c.stop("ledger-0")
        for name in group:
            c.restore(name)
        c.start(*group)
        c.ready(*group)
        c.kill(witness)
        c.start("ledger-0")
        c.trading()
        c.operator("orders", "resume", must=False)
        c.blocks(3)
        filled = take(bob)
        check(filled == "0", f"an order whose cancel was done sold {filled} ETH")
        return "the cancelled order did not trade"


main(scenario)
