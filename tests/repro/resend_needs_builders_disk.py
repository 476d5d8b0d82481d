"""A resend of a final action must get its receipt (R3, R4) while the only builder's disk is full, as it does when that builder is down.

With the argument `hung` the disk hangs, and with `link` the leader cannot call the builder. Needs root, nft and rig.py.
"""

from rig import *

isolate()
from raw import Raw


def scenario():
    with rig(ledger=1, gateway=1, prover=1, builder=1) as c:
        owner = Raw(c)
        is_settled = lambda it: it["final"] and len(set(it.values())) == 1 and it["final"]
        deposits = until(lambda: is_settled(c.status()["batches"]), "final deposit", 120)
        action = until(owner.withdraw, "receipt")
        # The fault begins once the batch is built, which is at least three blocks before it is final.
        until(lambda: (c.status()["batches"]["included"] or 0) > deposits, "included batch", 120)
        if "link" in sys.argv and not CONTROL:
            c.cut([c.lead("sequencer")], ["builder-0"], "calls")
        elif not CONTROL:
            (c.freeze if "hung" in sys.argv else c.fill)("builder-0")
        until(owner.final_actions, "final batch", 120)
        until(
            lambda: not list(c.data(c.lead("sequencer")).glob("batches/*")),
            "the sequencers to drop the batch",
        )
        if not within(30, lambda: owner.send(action, resend=True) == "receipt", 1):
            found = f"a resend of a final action is still {owner.send(action, resend=True)} after 30 s, and a look-up says {owner.look_up()}"
            c.signal(signal.SIGSTOP, "builder-0")
            say(
                "with the builder stopped:",
                within(15, lambda: owner.send(action, resend=True) == "receipt") and "receipt",
            )
            check(False, found)
        return "the resend got its receipt"


main(scenario)
