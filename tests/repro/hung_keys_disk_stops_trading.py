"""The disk that holds the leading sequencer's keys hangs, and its data is on another. After the next decree it must not keep
the lead while it refuses every trade (R7, R12, K3). The control hangs a follower's. Needs root."""

from faulty import Disk, private_mounts
from raw import *

private_mounts()


def scenario():
    with fleet() as c:
        owner, leader = Raw(c), c.leader("sequencer")["name"]
        victim = (
            next(name for name in c.named("sequencer") if name != leader) if CONTROL else leader
        )
        with Disk(c.home(victim) / "keys", 64, ext4=True) as disk:
            disk.freeze()
            c.operator("list-token", "NEW", "--decimals", 2)
            c.blocks(8)
            if not within(40, owner.withdraw, 1):
                status = c.status()
                say(
                    [
                        (n["name"], n["leader"], n["lacks"], n["waiting_for"])
                        for n in c.nodes("sequencer")
                    ],
                    c.http(victim, "/ready"),
                )
                check(
                    False,
                    f"48 blocks after a decree {c.leader('sequencer')['name']} still leads, the ledger is healthy, and the status says: {status['refusing']}",
                )
        return "trading went on"


main(scenario)
