"""A leader whose disk hangs never hands over, because it first writes a line to its log on that disk."""

from faulty import *
from patient import steadily
from taking import take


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


def trade_on_hung_exchange(c):
    """Only its log is on that disk. A change of the sequencers' leader gives it lines to write."""
    maker, taker = c.funded(maker="5 ETH 1 FEE", taker="5000 USDC 1 FEE")
    node = c.nodes("exchange")[0]
    stop(c, node)
    with Disk(c.dir / node["name"], 64, ext4=True) as disk:
        start(c, node)
        make_lead(c, node["name"])
        disk.freeze()
        stop(c, c.leader("sequencer"))
        steadily(maker, "sell", 1, "ETH/USDC", "--price", 2000)
        check(take(taker) == "1", "nothing trades while the disk of the exchange's leader hangs")


def scenario():
    with cluster("1s") as c:
        for role in ("ledger", "sequencer"):
            hang(c, role)
        trade_on_hung_exchange(c)
        return "in each group another replica took over, and the exchange needed no disk"


private_mounts()
main(scenario)
