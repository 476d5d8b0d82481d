"""The sequencers' leader loses 45% of its packets to the gateways. Its streams stay open, but it must hand over (R7).

With the argument `in`, the packets are lost on their way to it. Needs root, nft and rig.py.
"""

from rig import *

isolate()
from raw import Raw


def scenario():
    with rig(disks=False, ledger=1, gateway=1, prover=1) as c:
        owner, old = Raw(c), c.lead("sequencer")
        action = until(owner.withdraw, "receipt")
        way = "in" if "in" in sys.argv else "out"
        c.cut([old], ["gateway-0"], way, "numgen random mod 100 < 45 drop")
        with meanwhile(lambda: owner.send(action, resend=True), 0.05):
            moved = within(150, lambda: c.lead("sequencer") != old)
            say("the lead has moved" if moved else "the lead has stayed")
        check(moved, f"{old} still leads after 150 s")
        check(within(60, lambda: owner.withdraw(1)), "no receipt afterwards")
        return "the lead moved, and trades get receipts"


main(scenario)
