"""A leader whose disk hangs never hands over, because it first writes a line to its log on that disk."""

from faulty import *


def hang(c, role):
    node = c.nodes(role)[0]
    stop(c, node)
    with Disk(c.dir / node["name"], 4096, ext4=True) as disk:
        if CONTROL:  # The same disk hangs, but the log is on another.
            (disk.path / "node.log").unlink()
            (disk.path / "node.log").symlink_to(c.scratch / f"{role}.log")
        start(c, node)
        make_lead(c, node["name"])
        c.accepting()
        disk.freeze()  # As for a snapshot of the file system.
        began = time.monotonic()
        took = within(
            25, lambda: any(it["leader"] and it["name"] != node["name"] for it in c.nodes(role)), 1
        )
        print(
            f"{role}: {'handed over' if took else 'no other leader'} after {time.monotonic() - began:.0f} s;",
            "the status says:",
            c.status()["refusing"] or "taking trades",
        )
        check(took, f"no other {role} led 25 s after the leader's disk hung")
        disk.thaw()
        stop(c, node)
        sh("cp", "-a", disk.path, c.scratch / role)
    sh("cp", "-a", f"{c.scratch / role}/.", disk.path)
    start(c, node)


def scenario():
    with cluster("1s") as c:
        for role in ("ledger", "sequencer", "exchange"):
            hang(c, role)
        return "in each group another replica took over"


private_mounts()
main(scenario)
