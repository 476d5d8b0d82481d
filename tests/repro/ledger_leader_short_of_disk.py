"""A ledger leader that alone is short of disk must hand over, and not refuse every post while two replicas have room. Mounts three small tmpfs."""

from lib import *

DISK_MIB, LEFT_MIB = 256, 24  # The reserve of so small a disk is 64 MiB.


def run(c, disks):
    for node in c.nodes("ledger"):
        disk = c.scratch / f"{node['name']}-disk"
        disk.mkdir()
        if subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", disk]
        ).returncode:
            raise Broken("cannot mount a tmpfs")
        disks[node["name"]] = disk
    folders = {node["name"]: Path(node["data_dir"]) for node in c.nodes("ledger")}
    c.down()
    for name, folder in folders.items():
        shutil.move(folder, disks[name] / "data")
        folder.symlink_to(disks[name] / "data")
    c.up()
    [alice] = c.funded(alice="5 ETH 1 FEE")
    c.settle(alice)

    receipt = alice("withdraw", 1, "ETH")["receipts"][-1]
    leader = c.leader("ledger")["name"]
    # The control fills a follower's disk.
    short = next(name for name in disks if name != leader) if "control" in sys.argv else leader
    with open(disks[short] / "other-files", "wb") as filler:
        os.posix_fallocate(
            filler.fileno(), 0, shutil.disk_usage(disks[short]).free - (LEFT_MIB << 20)
        )
    standing = lambda: veil("receipt", "--cluster", c.dir, receipt).json
    within(70, lambda: standing()["status"] in ("final", "late"), 1)
    found, status = standing(), c.status()
    print(
        found,
        status["batches"],
        status["refusing"],
        {name: shutil.disk_usage(disk).free >> 20 for name, disk in disks.items()},
    )
    check(
        found["status"] == "final",
        f"with only {short} short of disk, {c.leader('ledger')['name']} leads, and the receipt is {found['status']} at block "
        f"{status['height']}; its deadline was block {found['deadline']}",
    )
    return "the receipt settled in time"


def scenario():
    disks = {}
    with cluster("1s", "--exchanges", 0) as c:
        try:
            return run(c, disks)
        finally:
            c.down()
            for disk in disks.values():
                subprocess.run(["umount", disk])


main(scenario)
