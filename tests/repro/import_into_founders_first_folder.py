"""A lone ledger has grown to three. After a power cut, its first replica gets an import in a folder that knows nothing of the others. They run on their own, latest disks, and call it. The import must not outrank them, and trusting it must be refused. In the control the folder still has its `known-members`."""

from fleet import *


def scenario():
    with fleet(ledger=1, sequencer=1) as c:
        c.ready(*c.add(ledger=2))
        until(lambda: all(node["voters"] == 3 for node in c.nodes("ledger")), "three voters")
        export, home = c.scratch / "chain.bin", c.home("ledger-0")
        c.blocks(5)
        c.ledger("export", "--out", export)
        (alice,) = c.funded(alice="100 USDC 1 FEE")

        c.cut_power(*c.running)
        c.wipe("ledger-0")
        members = (home / "known-members").read_bytes()
        if not CONTROL:
            (home / "known-members").unlink()
        veil("ledger", "import", "--file", export, "--config", home / "node.toml")
        # This is what the others' first call leaves, so the test does not depend on how soon that comes.
        (home / "known-members").write_bytes(members)
        c.start(*c.running)
        need = lambda: c.nodes("ledger")[0]["waiting_for"] or ""
        until(lambda: "imported" in need() or "is gone" in need(), "a verdict on the import")
        order = veil("cluster", "trust-disk", "--dir", c.dir, "ledger-0", "--yes", must=False)
        if not order.code:
            return check(False, "the import was trusted beside two disks with later blocks")

        trust_disk(c, "ledger-1")
        c.kill("ledger-0"), c.wipe("ledger-0"), c.start("ledger-0")
        c.ready(*c.named("ledger"))
        held = alice.restored("twin").held()
        check(held == {"USDC": 100}, f"of 100 final USDC, {show(held)} is left")
        return "the later disks were kept"


main(scenario)
