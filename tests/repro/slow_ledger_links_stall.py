"""R15: each ledger replica can send 0.5 Mbit/s in all, while auditors download the chain. The ledger must go on making blocks.

In the control nobody downloads. Needs root, nft, tc and rig.py.
"""

from raw import Raw
from rig import *

isolate()
QUEUE_BYTES = 30_000


def shape(c, names):
    sh("ip", "link", "set", "lo", "gso_max_segs", 1)
    sh("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    for number, name in enumerate(names, 10):
        sh(*f"tc class add dev lo parent 1: classid 1:{number} htb rate 500kbit".split())
        sh(*f"tc qdisc add dev lo parent 1:{number} bfifo limit {QUEUE_BYTES}".split())
        host, port = c.addr(name)
        own_calls = f"meta skgid {c.gid[name]} ct direction original"
        for way in own_calls, f"ip saddr {host} tcp sport {port}":
            c.nft(f"add rule ip t o {way} meta priority set 1:{number}\n")


def scenario():
    with rig(disks=False, sequencer=1, gateway=1, prover=1) as c:
        ledgers, owner = c.named("ledger"), Raw(c)
        until(owner.withdraw, "receipt")
        until(owner.final_actions, "final withdrawal", 120)
        height = lambda: max(c.metric(it, "veil_ledger_height") or 0 for it in ledgers)
        shape(c, ledgers)
        readers = dict.fromkeys((name, n) for name in ledgers for n in range(0 if CONTROL else 3))

        def keep_reading():
            for (name, n), reader in readers.items():
                if reader is None or reader.poll() is not None:
                    line = [lib.VEIL, "audit", "--ledger", c.info[name]["url"]]
                    quiet = dict.fromkeys(("stdout", "stderr"), subprocess.DEVNULL)
                    readers[name, n] = subprocess.Popen(line, env=ENV, **quiet)
                    c.children.append(readers[name, n])

        first = height()
        with meanwhile(keep_reading):
            kept_up = within(30, lambda: height() >= first + 27)
            check(kept_up, f"the ledger made {height() - first:.0f} of the 30 blocks that were due")
        return "the ledger went on making blocks"


main(scenario)
