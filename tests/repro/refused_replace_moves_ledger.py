"""A machine has one of three ledger replicas and the only sequencer. `cluster replace` of that machine is refused, as the sequencer has nobody to copy from, and must then have moved nothing.

The control names only the sequencer."""

from fleet import *


def scenario():
    with scratch_folder() as scratch:
        c = Fleet(Path(scratch))
        shared, hosts = c.host(), c.scratch / "hosts.txt"
        lines = [f"{role} {c.host()}" for role in ("ledger", "ledger", "gateway", "prover")]
        hosts.write_text("\n".join([f"ledger {shared}", f"sequencer {shared}", *lines]))
        veil("cluster", "init", "--hosts", hosts, "--out", c.dir)
        files = lambda: {it: it.read_bytes() for it in c.dir.rglob("*.*") if it.is_file()}
        before = files()
        name = "sequencer-0" if CONTROL else shared
        replacing = veil("cluster", "replace", "--dir", c.dir, name, c.host(), must=False)
        check("has no other member" in replacing.message, f"(setup) {replacing.message[-200:]}")
        changed = [
            str(it.relative_to(c.dir)) for it, now in files().items() if before.get(it, now) != now
        ]
        check(not changed, f"it was refused, and has changed {changed}")
        return "the refused command changed nothing"


main(scenario)
