"""Two sequencers lose their disks, and the third has a backup. They are started on whatever data is left, as docs/recovery.md says, so `cluster rebuild --yes` must bring trading back, or name a step that does. In the control all three are empty."""

from fleet import *


def scenario():
    with fleet() as c:
        names = c.named("sequencer")
        c.back_up(names[0])
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.quiet(alice)
        until(lambda: c.status()["batches"]["final"], "a final batch")
        c.kill(*names)
        c.wipe(*names[1:])
        c.wipe(names[0]) if CONTROL else c.restore(names[0])
        c.start(*names)
        done = c.rebuild("--yes", timeout=300)
        say([it["waiting_for"] for it in c.nodes("sequencer")])
        check(
            done.code == 0 or "trust_disk" in done.message,
            f"`rebuild --yes` fails, and advises what was just done: {done.message[-125:]}",
        )
        return "the rebuild worked, or said what it needs"


main(scenario)
