"""Two ledger replicas of three are only cut off, and go on making blocks while `cluster recover` replaces them.

Nothing can prevent two ledgers meanwhile. But once the links are back, the old replicas must stop, or the status must warn of them. Needs root and nft.
"""

from ops_trading import *

KEPT, LOST = "ledger-2", ("ledger-0", "ledger-1")
FAR_GROUP = 4242


@contextmanager
def cut(near, far):
    """The processes of FAR_GROUP reach no `near` host, and the others no `far` one."""
    rules = (
        f"meta skgid {FAR_GROUP} ip daddr {{ {', '.join(near)} }} drop\n"
        f"meta skgid 0 ip daddr {{ {', '.join(far)} }} drop"
    )
    table = (
        f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rules}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        for name in LOST:
            c.stop(name)
            os.setgid(FAR_GROUP)
            c.start(name)
            os.setgid(0)
            c.ready(name)
        old = [c.running[name] for name in LOST]
        hosts = c.hosts_file(ledger=2)
        # The ledger's replicas have the first hosts.
        addresses = [f"{c.net}{nth + 1}" for nth in range(c.hosts)]
        with cut(near=addresses[2:], far=addresses[:2]):
            time.sleep(3)
            child = start_command(c, "recover", "--keep", KEPT, "--hosts", hosts, "--yes")
            next(it for it in child.stderr if it.startswith(b"Copy "))
            c.home = lambda name: c.scratch / "new-hosts" / name
            c.deploy(*LOST)
            if (done := finish(child)).code:
                raise Broken(f"the recovery ended with {done.message[-300:]}")

        is_noticed = lambda: all(it.poll() is not None for it in old) or c.status()["warnings"]
        check(within(30, is_noticed, 1), "the old majority runs on, and nothing warns of it")
        return "the old majority was noticed"


main(scenario)
