"""An order is cancelled, and all sequencers then go back to an earlier backup with no reboot, while the ledger is stopped. They start, and are restarted again before the ledger is back. `orders resume` must not let the cancelled order trade.

The control leaves out the second restart."""

from fleet import *
from taking import take


def scenario():
    with fleet(exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.quiet(alice, bob)
        group = c.named("sequencer")
        for name in group:
            c.back_up(name)
        c.trading()
        say("cancel:", alice("cancel", order)["outcome"])
        c.kill(*group)
        c.reset_witnesses()
        c.stop("ledger-0")
        for name in group:
            c.restore(name)
        c.start(*group)
        c.ready(*group)
        # Only a later term than the lost one hides the gap. Each of the three backups may have cost a
        # term, and each start is an election.
        for _ in range(0 if CONTROL else 5):
            c.stop(*group)
            c.start(*group)
            c.ready(*group)
        c.start("ledger-0")
        c.trading()
        say("noticed:", [c.log(name).count("they are old copies") for name in group])
        resumed = c.operator("orders", "resume", must=False)
        say("resume:", resumed.code, resumed.json)
        c.blocks(3)
        filled = take(bob)
        check(filled == "0", f"an order whose cancel was done sold {filled} ETH")
        return "the cancelled order did not trade"


main(scenario)
