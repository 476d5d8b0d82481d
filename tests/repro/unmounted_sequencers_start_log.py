"""Every sequencer starts before its disk is mounted, just after a receipt. They must start no new log, the status must say why they wait, and an unconfirmed rebuild must change nothing. The disks are then mounted one at a time, and the receipt must settle. In the control they are mounted in time."""

from fleet import *
from patient import steadily


def start_empty(c, group):
    c.start(*group)

    def verdict():
        status = c.status()
        leads = any(it["leader"] and it["role"] == "sequencer" for it in status["nodes"])
        return "leads" if leads else "is empty" in status["refusing"] and "waits"

    check(until(verdict, "a verdict on the empty disks") == "waits", "they started a new log")
    asked = c.rebuild()
    check(asked.code and "add --yes" in asked.message, f"the rebuild said: {asked.message}")
    check(verdict() != "leads", "a rebuild that was not confirmed started a new log")


def scenario():
    with fleet() as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        group = c.named("sequencer")
        steadily(alice, "withdraw", 10, "USDC")
        c.cut_power(*group)
        if CONTROL:
            c.start(*group)
        else:
            for name in group:
                (c.home(name) / "data").rename(c.scratch / f"backup-{name}")
            start_empty(c, group)
            for name in group:
                c.kill(name), c.restore(name), c.start(name)
        outcome = until(lambda: rows(alice)[0][2] != "receipted" and rows(alice), "an outcome", 180)
        c.settle(alice)
        check(rows(alice)[0][2] == "final", f"the receipt is {outcome[0][2]}")
        return "the empty sequencers waited, and the receipt settled"


main(scenario)
