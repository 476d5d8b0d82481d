"""A sealed batch must settle while the sequencers have no leader. With the argument `all`, none of them runs."""

from lib import *

is_all = "all" in sys.argv


def scenario():
    with cluster("1s", "--builders", 2 if is_all else 0, "--exchanges", 0) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.settle(alice)
        receipt = alice("withdraw", 1, "ETH")["receipts"][-1]
        standing = lambda: veil("receipt", "--cluster", c.dir, receipt).json
        c.pause(*c.nodes("prover"))
        batch = standing()["batch"]
        until(lambda: (c.status()["batches"]["sealed"] or 0) > batch, "sealed batch")
        c.blocks(3)  # Every builder has it by now.
        sequencers = sorted(c.nodes("sequencer"), key=lambda node: not node["leader"])
        c.kill(*sequencers[: 1 if "control" in sys.argv else 3 if is_all else 2])
        c.resume()
        within(60, lambda: standing()["status"] in ("final", "late"), 1)
        found = standing()
        check(found["status"] == "final", f"the receipt is {found['status']}")
        return "the receipt settled in time"


main(scenario)
