"""A sequencer is stopped, and runs on from a copy of its data in another place. An order is cancelled there. The operator then goes back to the first place, whose machine
has not rebooted, and every witness is erased. The cancelled order must not trade.
In the control the first machine has rebooted. With `witnessed`, the gateway keeps its files."""

from fleet import *
from taking import take


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        cancelled = alice("sell", 1, "ETH/USDC", "--price", 1990)["id"]
        c.quiet(alice, bob)
        first, second = c.home("sequencer-0"), c.home("elsewhere")
        with erasing_memos([c.running["sequencer-0"].pid] if CONTROL else []):
            c.stop("sequencer-0")
        subprocess.run(["cp", "-a", first, second], check=True)
        c.start("elsewhere")
        c.trading()
        # The phone then stays away, as it would cancel the order again.
        alice.copy("phone")("cancel", cancelled)

        witnesses = ["gateway-0", *c.named("exchange")]
        c.stop("elsewhere", *witnesses)
        if "witnessed" not in sys.argv[1:]:
            c.erase_evidence("gateway-0")
        c.start("sequencer-0", *witnesses)
        c.trading()
        c.blocks(3)
        check(take(bob) == "0", "the cancelled order traded")
        return "the cancelled order did not come back"


main(scenario)
