"""The sequencers' leader loses 45% of its packets to all gateways but one. It must see that it should give way (R7).

In the control it loses them to that one too. Needs root, nft and rig.py.
"""

from rig import *

isolate()


def scenario():
    with rig(disks=False, ledger=1, gateway=3, prover=1) as c:
        old = c.lead("sequencer")
        # A busy machine can move the lead too, so the reason counts and not the move.
        has_seen = lambda: c.metric(old, 'veil_replica_lacks{need="gateway"}')
        until(lambda: has_seen() == 0, "metric")
        lossy = c.named("gateway")[0 if CONTROL else 1 :]
        c.cut([old], lossy, "out", "numgen random mod 100 < 45 drop")
        check(within(40, has_seen), "the leader sees no reason to give way")
        return "the leader saw that it loses packets to most gateways"


main(scenario)
