"""The ledger has grown from three replicas to five, and no file on a host was edited. All lose their data, and the operator follows docs/recovery.md with an export. The ledger must come back. In the control the importing replica first gets the `node.toml` of the cluster's directory."""

from fleet import *


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        c.ready(*c.add(ledger=2))
        until(lambda: all(node["voters"] == 5 for node in c.nodes("ledger")), "five voters")
        c.funded(alice="100 USDC 1 FEE")
        export, config = c.scratch / "chain.bin", c.home("ledger-0") / "node.toml"
        c.ledger("export", "--out", export)

        c.cut_power(*c.running)
        c.wipe(*c.named("ledger"))
        if CONTROL:
            shutil.copy(c.dir / "ledger-0" / "node.toml", config)
        veil("ledger", "import", "--file", export, "--config", config)
        c.start(*c.named("ledger"))
        for attempt in 1, 2, 3:
            time.sleep(4)
            veil("cluster", "trust-disk", "--dir", c.dir, "ledger-0", "--yes", must=False)
            if not within(8, lambda: c.running["ledger-0"].poll()):
                break
            check(False, f"start {attempt} ended with: {c.log('ledger-0').splitlines()[-1]}")
            c.start("ledger-0")
        check(within(15, lambda: c.status()["height"]), "the ledger did not come back")
        return "the ledger came back"


main(scenario)
