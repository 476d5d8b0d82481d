"""Replicas that are cut off and not dead, while `cluster recover` replaces them. Needs root and nft."""

from ops_trading import *

FAR_GROUP = 4242


def cut(near, far):
    """The processes of FAR_GROUP reach no `near` host, and the others no `far` one."""
    return dropping({FAR_GROUP: near, 0: far})


@contextmanager
def dropping(hosts_by_group):
    """The processes of each group reach none of its hosts."""
    rules = "\n".join(
        f"meta skgid {group} ip daddr {{ {', '.join(hosts)} }} drop"
        for group, hosts in hosts_by_group.items()
    )
    table = (
        f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rules}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)


def start_far(c, names):
    """Restarts these replicas in FAR_GROUP, and returns their processes."""
    for name in names:
        c.stop(name)
        os.setgid(FAR_GROUP)
        c.start(name)
        os.setgid(0)
        c.ready(name)
    return [c.running[name] for name in names]


def addresses(c):
    """The ledger's replicas have the first hosts, and the sequencers the next."""
    return [f"{c.net}{nth + 1}" for nth in range(c.hosts)]


def recover(c, kept, lost, hosts):
    line = "recover", "--keep", kept, "--hosts", hosts
    warned = veil("cluster", *line, "--dir", c.dir, must=False).err
    check(
        f"machines of {', '.join(lost)} are switched off" in warned,
        f"it asked for no confirmation: {warned}",
    )
    child = start_command(c, *line, "--yes")
    next(it for it in child.stderr if it.startswith(b"Copy "))
    c.home = lambda name: c.scratch / ("new-hosts" if name in lost else "hosts") / name
    c.deploy(*lost)
    if (done := finish(child)).code:
        raise Broken(f"the recovery ended with {done.message[-300:]}")


def count_stopped(processes):
    return sum(it.poll() is not None for it in processes)
