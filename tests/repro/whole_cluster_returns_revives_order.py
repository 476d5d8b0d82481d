"""The whole cluster is stopped, and runs on from copies in another place. An order is cancelled there. The operator then goes back
to the first place, whose machines have not rebooted. The cancelled order must not trade.

In the control they have rebooted."""

from fleet import *
from taking import take


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        cancelled = alice("sell", 1, "ETH/USDC", "--price", 1990)["id"]
        c.quiet(alice, bob)
        names = list(c.running)
        copies = [f"elsewhere/{name}" for name in names]
        with erasing_memos(c.running[name].pid for name in names if CONTROL):
            c.stop(*names)
        c.home("elsewhere").mkdir()
        (c.scratch / "elsewhere").mkdir()
        subprocess.run(["cp", "-a", *map(c.home, names), c.home("elsewhere")], check=True)
        c.start(*copies)
        c.trading()
        alice.copy("phone")("cancel", cancelled)

        c.stop(*copies)
        c.start(*names)
        c.trading()
        c.blocks(3)
        check(take(bob) == "0", "the cancelled order traded")
        return "the cancelled order did not come back"


main(scenario)
