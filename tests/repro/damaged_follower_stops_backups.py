"""One bit flips in the snapshot of one follower of the ledger. The other two replicas are sound, so `cluster backup` must work, at the latest when it is run again. In the control no bit flips."""

from ops_site import *


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        ledgers = c.named("ledger")
        # A small setting for a while gives each replica a snapshot, as a longer history would.
        for name in ledgers:
            config = c.home(name) / "node.toml"
            usual = config.read_text()
            config.write_text(usual.replace("every_bytes = 536870912", "every_bytes = 3000"))
            c.stop(name), c.start(name), c.ready(name)
            config.write_text(usual)
        c.funded(alice="5 ETH 1 FEE")
        for name in ledgers:
            c.stop(name), c.start(name), c.ready(name)
        c.trading()
        time.sleep(5)

        name = next(node["name"] for node in c.nodes("ledger") if not node["leader"])
        (snapshot,) = c.home(name).glob("data/raft/snapshots/*/ledger")
        if not CONTROL:
            with open(snapshot, "r+b") as file:
                byte = os.pread(file.fileno(), 1, 100)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), 100)
        runs = []
        while len(runs) < 10 and all(run.code for run in runs):
            runs.append(back_up(c, to=c.scratch / f"place-{len(runs)}", must=False))
            time.sleep(3)
        check(
            runs[-1].code == 0,
            f"{len(runs)} backups in a row failed, each to a new place, with two sound replicas up, "
            f"while /ready of {name} gives {c.http(name, '/ready')[0]}: "
            + runs[-1].message.split(": ")[-1],
        )
        return "the backup was made"


main(scenario)
