"""Makes a cluster's folders for a run."""

import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

from loads import LOADS, TRACE, Plan
from traces import write_busy_trace

SITES = range(3)
# The load tool stands for many clients, and would meet the limits of one.
RAISED_LIMITS = {
    "streams": 60_000,
    "connections": 60_000,
    "actions_per_second": 10**8,
    "units_per_second": 10**8,
}
# The stand-in only sleeps, so it can have as many slots as any rate needs.
STAND_IN_SLOTS = 64


def local_hosts(plan: Plan, is_delayed: bool) -> str:
    """A hosts file for this machine. With delays, each node has an address in its site's /24."""
    taken = Counter[int]()

    def host(site: int) -> str:
        taken[site] += 1
        return f"10.77.{site}.{taken[site]}" if is_delayed else "127.0.0.1"

    load = LOADS[plan.name]
    spares = SITES[:2] if load.has_sites else SITES[:1]
    lines = [f"load {host(0)}"]
    lines += [f"{role} {host(site)}" for role in ("ledger", "sequencer") for site in SITES]
    lines += [f"gateway {host(site)}" for site in SITES[:2]]
    lines += [f"{role} {host(site)}" for role in ("builder", "prover") for site in spares]
    lines += ["exchange " + " ".join(map(host, SITES))]
    lines += [f"exchange {host(0)}" for _ in range(1, load.exchanges)]
    return "\n".join(lines)


def init(veil: str, plan: Plan, hosts: str, cluster: Path) -> list[str]:
    """Returns every host, with the senders of the load first."""
    lines = [words for line in hosts.splitlines() if (words := line.partition("#")[0].split())]
    load = LOADS[plan.name]
    plan.senders = [words[1] for words in lines if words[0] == "load"]
    if not plan.senders:
        sys.exit("the hosts file needs a line `load HOST` for each machine that sends")
    if not load.can_be_shared:
        del plan.senders[1:]
    nodes = [words for words in lines if words[0] != "load"]
    plan.exchanges = sum(words[0] == "exchange" for words in nodes)
    flags = [] if plan.has_proofs else ["--block-time", "4s", "--proof-cost", "0s"]
    flags += ["--aged", str(plan.aged)]
    subprocess.run(
        [veil, "cluster", "init", "--hosts", "/dev/stdin", "--out", cluster, *flags],
        input="\n".join(map(" ".join, nodes)),
        text=True,
        stdout=subprocess.DEVNULL,
        check=True,
    )
    for config in cluster.glob("*/node.toml"):
        text = config.read_text()
        for limit, value in RAISED_LIMITS.items():
            text = re.sub(rf"(?m)^{limit} = .*", f"{limit} = {value}", text)
        if not plan.has_proofs:
            text = text.replace("[prover]\n", f"[prover]\nslots = {STAND_IN_SLOTS}\n")
        config.write_text(text)
    if load.busy_role:
        write_busy_trace(plan, load.busy_role, cluster / TRACE)
    plan.write(cluster)
    return list(dict.fromkeys([*plan.senders, *(host for words in nodes for host in words[1:])]))
