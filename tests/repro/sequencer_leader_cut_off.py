"""A sequencer leader that alone cannot reach the only builder, or with the argument `ledger` the ledger, must not hold settlement up."""

from cuttable import relay
from lib import *

is_ledger = "ledger" in sys.argv


def scenario():
    with cluster("1s", "--builders", 0 if is_ledger else 1, "--exchanges", 0) as c:
        links = relay(c, "sequencer", "ledger") if is_ledger else relay(c, "builder", "sequencer")
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="5 ETH 1 FEE")
        c.settle(alice, bob)
        receipt = alice("withdraw", 1, "ETH")["receipts"][-1]
        leader = c.leader("sequencer")["name"]
        # The control cuts the same links of a follower.
        alone = (
            next(node["name"] for node in c.nodes("sequencer") if node["name"] != leader)
            if "control" in sys.argv
            else leader
        )
        [link.cut() for ends, link in links.items() if alone in ends]
        bob("exit")
        standing = lambda: veil("receipt", "--cluster", c.dir, receipt).json
        is_paid = lambda: not c.ledger("status")["inbox_waiting"]
        within(70, lambda: standing()["status"] in ("final", "late") and is_paid(), 1)
        found, status = standing(), c.status()
        print(found, status["batches"], status["refusing"])
        check(
            found["status"] == "final",
            f"a receipt is {found['status']} at block {status['height']}, with a deadline of {found['deadline']}",
        )
        check(
            is_paid(),
            f"an exit is unpaid after 70 blocks, and {c.leader('sequencer')['name']} leads, though only {alone} has lost a link",
        )
        return "the receipt settled in time, and the exit was paid"


main(scenario)
