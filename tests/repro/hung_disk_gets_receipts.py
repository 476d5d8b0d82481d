"""Trades must be refused soon after a disk hangs that their batches need, and taken again once it answers (B3, R11).

First it is the only builder's, and then that of the only sequencer's batches, whose log is elsewhere. Needs root, nft and rig.py.
"""

from rig import *

isolate()
from raw import Raw


def scenario():
    edit = lambda _, text: text.replace('"data/raft"', '"raft"')
    with rig(
        block_time="2s", edit=edit, ledger=1, sequencer=1, gateway=1, prover=1, builder=1
    ) as c:
        owner = Raw(c)
        for note, name in enumerate(("builder-0", "sequencer-0")):
            c.freeze(name)
            is_named = lambda: "does not answer" in c.http(name, "/ready")[1]
            check(within(40, is_named), f"with its disk hung, {name} says {c.http(name, '/ready')}")
            is_refusing = lambda: "short of disk" in (c.status()["refusing"] or "")
            if check(within(20, is_refusing), f"trades are taken while the disk of {name} hangs"):
                check(not owner.withdraw(note), f"a trade got a receipt with {name} hung")
            c.thaw(name)
            c.ready(name)
            if not problems:
                until(lambda: owner.withdraw(note), "receipt after the thaw", 90, 0.5)

        c.signal(signal.SIGSTOP, "prover-0")
        check(within(10, lambda: c.nodes("prover")[0]["waiting_for"]), "a paused prover is `up`")
        return "trades were refused while each disk hung, and a paused prover is named"


main(scenario)
