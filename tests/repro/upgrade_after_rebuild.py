"""Sequencers were rebuilt under beddc04, and only one has taken a snapshot since, as their intervals are staggered. The upgrade must
lose nothing, and trading must go on. In the control none has one. VEIL_OLD names beddc04."""

import re

from fleet import *

RELEASED = os.environ["VEIL_OLD"]


def scenario():
    new = lib.VEIL
    use(RELEASED)
    with fleet(builder=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        group = c.named("sequencer")
        c.kill(*group), c.wipe(*group)
        if not CONTROL:  # By default, its first snapshot comes after 358 MB of log, and the next member's after 447 MB.
            config = c.home(group[2]) / "node.toml"
            text = re.sub(
                r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 1000", config.read_text()
            )
            config.write_text(text)
        c.start(*group)
        if not c.rebuild("--yes").json.get("rebuilt"):
            raise Broken("no rebuild")

        def snapshot():
            return re.search(
                r"^veil_replica_snapshot_index (\d+)", c.http(group[2], "/metrics")[1], re.MULTILINE
            )

        before = (snapshot() or [0, 0])[1]
        until(lambda: alice.attempt("withdraw", 5, "USDC").code == 0, "receipt", 60, 1)
        if not CONTROL:
            until(lambda: (snapshot() or [0, 0])[1] != before, "snapshot")
        names = list(c.running)
        c.stop(*names)
        use(new)
        c.upgrade_folders()
        c.start(*names)
        until(lambda: not c.operator("upgrade", must=False).code, "new rules", 60, 1)

        def gave_up():
            return next(
                (why for n in c.nodes("sequencer") if "gone" in (why := n["waiting_for"] or "")),
                None,
            )

        until(lambda: c.status().get("accepting") or gave_up(), "verdict", 90, 0.3)
        if not within(10, lambda: c.status().get("accepting")):
            return check(
                False,
                f"no disk was lost, and a receipt is out, but the sequencers wait for {gave_up()}",
            )
        c.settle(alice)
        check(rows(alice)[0][2] in ("final", "late"), f"the receipt is {rows(alice)[0][2]}")
        return "the cluster went on"


main(scenario)
