"""A gateway is added after `rotate-key authority`, and then removed. An exchange and a wallet whose ledger URLs name the old authority must cut it off (K12). The control leaves the rotation out. Needs `ss`."""

from fleet import *


def ports(child, address):
    line = ["ss", "-Htnp", "state", "established", "dst", address]
    shown = subprocess.run(line, capture_output=True, text=True).stdout
    return {it.split()[2] for it in shown.splitlines() if f"pid={child.pid}," in it}


def keeps_calling(child, address):
    """An exchange connects anew every 10 s. A refused handshake is a connection too, but a brief one."""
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
        config, address = c.home("exchange-0") / "node.toml", url.split("@")[1].split("/")[0]
        config.write_text(config.read_text().replace("gateways = [", f'gateways = ["{url}", ', 1))
        c.stop("exchange-0")
        c.start("exchange-0")
        c.ready("exchange-0", added)
        target = ["--ledger", ledger["url"], "--gateway", url]
        alice.line = lambda args: ["wallet", *map(str, args), "--wallet", str(alice.dir), *target]
        callers = {"exchange": c.running["exchange-0"], "wallet": Daemon(alice).child}
        for name, child in callers.items():
            until(lambda: ports(child, address), f"connection of the {name}")

        veil("cluster", "remove", added, "--dir", c.dir)
        for name, child in callers.items():
            is_cut = within(60, lambda: not keeps_calling(child, address))
            check(is_cut, f"the {name} kept a connection to the removed gateway")
        return "both cut the removed gateway off"


main(scenario)
