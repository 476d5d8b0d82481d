"""All three sequencers get their data back with `cp -a`, from copies that lack no receipt. They start, and give a receipt. The power then fails. That receipt must not be lost. Needs root, for the disks.

The control runs `sync` before they start."""

from guards_rollback import *
from rig import *


def scenario():
    with rig(ledger=1, gateway=1, prover=1) as c:
        alice, group = Owner(c), c.named("sequencer")
        c.blocks(15)  # By now each has a snapshot.
        for name in group:
            c.back_up(name)
        c.trading()
        c.stop(*group)
        for name in group:
            c.wipe(name)
            subprocess.run(["cp", "-a", f"{c.scratch}/backup-{name}/.", c.data(name)], check=True)
            if CONTROL:
                subprocess.run(["sync", "-f", c.data(name)], check=True)
        began = time.monotonic()
        c.start(*group)
        c.trading()
        action = until(alice.withdraw, "a receipt")
        for name in group:
            c.yank(name)
        c.cut_power(*[n for n in group if n not in c.dead()])
        say(f"power cut {time.monotonic() - began:.1f} s after the start")
        for name in group:
            c.umount(name)
            c.mount(name)
        logged = len(c.log(group[0]))
        c.start(*group)
        is_kept = within(20, lambda: alice.send(action, resend=True) == "receipt")
        say(
            c.dead(),
            [it for it in c.log(group[0])[logged:].splitlines() if "INFO" not in it][:2],
            c.http(group[0], "/ready"),
        )
        check(
            is_kept, "a receipt that was given after the restore is lost with all three sequencers"
        )
        return "the receipt outlasted the power cut"


isolate()
main(scenario)
