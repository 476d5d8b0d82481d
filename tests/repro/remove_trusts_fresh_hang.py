"""One of three ledger replicas has an archive disk that hung a moment ago, so it does not complain yet. `cluster remove` of the two healthy replicas must be refused.

The control kills the replica in place of hanging its disk. Needs root."""

from faulty import Disk, private_mounts
from fleet import *


def scenario():
    with fleet(ledger=3, sequencer=1, block_time="500ms") as c:
        *healthy, sick = c.named("ledger")
        c.stop(sick)
        archive, image = c.home(sick) / "data" / "archive", c.scratch / "archive.img"
        with Disk(archive, 300, ext4=True, image=image) as disk:
            c.start(sick)
            c.ready(sick)
            c.kill(sick) if CONTROL else disk.freeze()
            c.blocks(4)
            removal = veil("cluster", "remove", "--dir", c.dir, *healthy, must=False)
            disk.thaw()
            c.kill(sick)
        check(
            removal.code and "nothing was removed, as" in removal.message,
            f"the others' removal was not refused: {removal.message[-200:]}",
        )
        return "the removal was refused"


private_mounts()
main(scenario)
