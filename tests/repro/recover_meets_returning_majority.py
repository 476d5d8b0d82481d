"""Two sequencers of three come back while `cluster recover` waits for their successors, and the group trades again.

The first successor to start ends both old machines. So the command must not take that group for recovered, and must see the recovery through.
"""

from ops_trading import *

KEPT, LOST = "sequencer-2", ("sequencer-0", "sequencer-1")


def scenario():
    with fleet() as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.kill(*LOST)
        hosts = c.hosts_file(sequencer=2)
        child = start_command(c, "recover", "--keep", KEPT, "--hosts", hosts, "--yes")
        next(it for it in child.stderr if it.startswith(b"Copy "))

        c.start(*LOST)
        if not any(b"have come back" in it for it in child.stderr):
            return check(False, f"it ended with {child.wait()} before any successor had started")
        c.trading()
        (receipt,) = alice("withdraw", 1, "ETH")["receipts"]
        c.ready(KEPT)
        c.stop(*LOST)
        c.home = lambda name: c.scratch / "new-hosts" / name
        c.deploy(*LOST)
        if (done := finish(child)).code:
            return check(False, f"it ended with {done.message[-300:]}")
        c.settle(alice)
        status = veil("receipt", "--cluster", c.dir, receipt)["status"]
        check(status in SETTLED, f"the receipt of the old majority is {status}")
        return "it waited for the successors, and kept the receipt"


main(scenario)
