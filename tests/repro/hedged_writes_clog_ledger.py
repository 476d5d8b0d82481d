"""R15: each link between ledger replicas carries 0.5 Mbit/s, and one client sends about 100 KB of deposits, which need 2 s of it.
The client keeps sending copies while it waits, each goes into the log, and the ledger all but stops making blocks.

With `control` the client knows only the leader, so it sends no copies. QUEUE is each link's buffer in bytes, and KBIT its speed.
"""

from rig import *

isolate()
QUEUE = int(os.environ.get("QUEUE", 15_000))


def shape(c, names, kbit):
    sh("ip", "link", "set", "lo", "gso_max_segs", 1)
    sh("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    pairs = [(a, b) for a in names for b in names if a != b]
    for number, (a, b) in enumerate(pairs, 10):
        sh(*f"tc class add dev lo parent 1: classid 1:{number} htb rate {kbit}kbit".split())
        sh(*f"tc qdisc add dev lo parent 1:{number} bfifo limit {QUEUE}".split())
        for way in f"original ip daddr {c.addr(b)[0]}", f"reply ct mark {c.gid[b]}":
            rule = f"meta skgid {c.gid[a]} ct direction {way} meta priority set 1:{number}"
            c.nft(f"add rule ip t o {rule}\n")


def scenario():
    with rig(disks=False, block_time="2s", sequencer=1, gateway=1, prover=1) as c:
        ledgers = c.named("ledger")
        shape(c, ledgers, int(os.environ.get("KBIT", 500)))
        height = lambda: max(c.metric(it, "veil_ledger_height") or 0 for it in ledgers)
        line = f"load --cluster {c.dir} --out {c.scratch}/load --rate 1 --traders 40"
        if CONTROL:
            url = lambda name: c.info[name]["url"]
            target = f"--ledger {url(c.lead('ledger'))} --gateway {url('gateway-0')}"
            line = line.replace(f"--cluster {c.dir}", target)
        with open(c.scratch / "load.log", "w") as log:
            load = subprocess.Popen([lib.VEIL, *line.split()], env=ENV, stdout=log, stderr=log)
        c.children.append(load)
        first, began = height(), now()
        is_funded = within(70, lambda: "trading:" in c.log("load"))
        made = f"{height() - first:.0f} blocks of 2 s in {now() - began:.0f} s"
        check(is_funded, f"the deposits are not final: the ledger has made {made}")
        return f"the deposits are final, after {made}"


main(scenario)
