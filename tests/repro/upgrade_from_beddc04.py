"""A cluster that beddc04 made is stopped and started on this release. Its data must open, or be named as another version."""

import re

from fleet import *

RELEASED = os.environ["VEIL_OLD"]


def scenario():
    new = lib.VEIL
    use(new if CONTROL else RELEASED)
    with fleet(ledger=3) as c:
        names = list(c.running)
        if "log" not in sys.argv[1:]:  # Any cluster has a snapshot sooner or later.
            for config in (c.home(name) / "node.toml" for name in names):
                config.write_text(
                    re.sub(
                        r"snapshot_every_bytes = \d+",
                        "snapshot_every_bytes = 1000",
                        config.read_text(),
                    )
                )
            c.stop(*names), c.start(*names), c.trading()
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        alice("withdraw", 5, "USDC")
        time.sleep(3)
        c.stop(*names)
        use(new)
        c.upgrade_folders()
        c.start(*names)
        until(lambda: not c.operator("upgrade", must=False).code, "new rules", 60, 1)
        if not within(25, lambda: c.status().get("accepting")):
            for name in ("ledger-0", "sequencer-0"):
                said = [line for line in c.log(name).splitlines() if '"INFO"' not in line][-1:]
                check(False, f"{name} (exit {c.running[name].poll()}): {said}")
        else:
            c.settle(alice)
            check(rows(alice)[0][2] in ("final", "late"), f"the receipt is {rows(alice)[0][2]}")
        return "the cluster went on"


main(scenario)
