"""A lone ledger has grown to three. After a power cut its first replica has lost its disk, and the operator imports an export there. The other two are on their own, latest disks, so trusting one of those must bring the ledger back whole. In the control the ledger had three from the start."""

from fleet import *


def scenario():
    with fleet(ledger=3 if CONTROL else 1, sequencer=1) as c:
        if not CONTROL:
            c.ready(*c.add(ledger=2))
        until(lambda: all(node["voters"] == 3 for node in c.nodes("ledger")), "three voters")
        export = c.scratch / "chain.bin"
        c.blocks(5)
        c.ledger("export", "--out", export)
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.blocks(8)

        c.cut_power(*c.running)
        c.wipe("ledger-0")
        veil("ledger", "import", "--file", export, "--config", c.home("ledger-0") / "node.toml")
        c.start(*c.running)
        time.sleep(8)
        need = c.nodes("ledger")[1]["waiting_for"] or ""
        check("is gone" not in need, f"the intact ledger-1 waits for {need.split(';')[0]}")
        trust_disk(c, "ledger-1")
        if not within(25, lambda: c.status()["height"]):
            return check(False, "the ledger stays down after `trust-disk` on an intact disk")
        held = alice.restored("twin").held()
        check(held == {"USDC": 100}, f"of 100 final USDC, {show(held)} is left")
        return "the later disks were kept"


main(scenario)
