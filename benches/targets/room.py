"""Ends a run at once if the limits have no room for its crowd, which would dial for ever."""

import math
import sys
import tomllib
from collections import Counter
from pathlib import Path

from loads import Plan

# What a load or a member has open beside the crowd's connections.
OTHER_FILES = 256
# docs/spec/limits.md gives these shares of a node's open files.
FOR_CONNECTIONS, FOR_ONE_ADDRESS = 3 / 4, 3 / 16
# The streams that fit the memory for clients' large shares, of which each gets a fifth of what is left.
AMPLE_STREAMS, SHARES = 39_000, 5
PORTS = Path("/proc/sys/net/ipv4/ip_local_port_range")


def check_room(plan: Plan, cluster: Path, hosts: list[str], most_files: int) -> None:
    """Each sender spreads its clients evenly over the exchanges' leaders."""
    nodes = tomllib.loads((cluster / "cluster.toml").read_text())["nodes"]
    members = [it for it in nodes if it["name"].startswith("exchange")]
    member_hosts = {it["monitor"].rpartition(":")[0] for it in members}
    at_leader = plan.clients / plan.exchanges
    from_host = {it: at_leader * n / len(plan.senders) for it, n in Counter(plan.senders).items()}
    lowest, highest = map(int, PORTS.read_text().split())

    def require(what: str, needed: float, limit: int, remedy: str) -> None:
        if needed > limit:
            sys.exit(f"{what}: it needs {math.ceil(needed)}, and has {limit}. {remedy}")

    more_loads = "Raise that limit, add `load` hosts, or lower --clients."
    streams = AMPLE_STREAMS * len(from_host) // (len(from_host) + SHARES)
    require(
        "an exchange's leader takes too few streams from so few addresses",
        at_leader,
        streams,
        "Add `load` hosts or exchanges, or lower --clients.",
    )
    for host in hosts:
        if host in from_host:
            files = plan.clients / len(plan.senders) + OTHER_FILES
            require(f"too few open files for the load on {host}", files, most_files, more_loads)
            require(f"too few ports on {host}", from_host[host], highest - lowest, more_loads)
        if host in member_hosts:
            what = f"too few open files for the exchange on {host}"
            files = (at_leader + OTHER_FILES) / FOR_CONNECTIONS
            require(what, files, most_files, "Raise that limit, add exchanges, or lower --clients.")
            most = max((count for it, count in from_host.items() if it != host), default=0)
            require(what, (most + 2) / FOR_ONE_ADDRESS, most_files, more_loads)
