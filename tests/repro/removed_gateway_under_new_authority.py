"""A gateway is added after `rotate-key authority`, and then removed. A wallet whose ledger URLs name the old authority must cut it off (K12). The control leaves the rotation out. Needs `ss`."""

from fleet import *


def ports(child, address):
    line = ["ss", "-Htnp", "state", "established", "dst", address]
    shown = subprocess.run(line, capture_output=True, text=True).stdout
    return {it.split()[2] for it in shown.splitlines() if f"pid={child.pid}," in it}


def keeps_calling(child, address):
    """A refused handshake is a connection too, but a brief one."""
    for _ in range(6):
        before = ports(child, address)
        time.sleep(2)
        if before & ports(child, address):
            return True
    return False


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, (ledger,) = c.wallet("alice"), c.nodes("ledger")
        if not CONTROL:
            c.operator("rotate-key", "authority")
        (added,) = c.add(gateway=1)
        url = next(it["url"] for it in c.nodes("gateway") if it["name"] == added)
        address = url.split("@")[1].split("/")[0]
        c.ready(added)
        target = ["--ledger", ledger["url"], "--gateway", url]
        alice.line = lambda args: ["wallet", *map(str, args), "--wallet", str(alice.dir), *target]
        child = Daemon(alice).child
        until(lambda: ports(child, address), "connection of the wallet")

        veil("cluster", "remove", added, "--dir", c.dir)
        is_cut = within(60, lambda: not keeps_calling(child, address))
        check(is_cut, "the wallet kept a connection to the removed gateway")
        return "the wallet cut the removed gateway off"


main(scenario)
