"""The ledger goes on from an old copy with `trust-disk`, so the disk of an absent replica counts as empty. That replica has cold storage, comes back, and later leads. It must not serve the deposits of the history that was given up. In the control its operator empties its `data` first."""

from fleet import *


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        cold, config = c.scratch / "cold", c.home("ledger-2") / "node.toml"
        cold.mkdir()
        cooled = f'dirs = ["{cold}"]\nkeep_mib = 0'
        config.write_text(config.read_text().replace("dirs = []\nkeep_mib = 4096", cooled))
        c.stop("ledger-2"), c.start("ledger-2")
        c.back_up("ledger-0")
        c.funded(alice="777 USDC 1 FEE")
        traffic = "--rate", 400, "--traders", 2500, "--seconds", 3
        veil("load", "--cluster", c.dir, "--out", c.scratch / "load", *traffic, timeout=200)
        until((cold / "ledger-2" / "inbox-v1.index.0").exists, "moved part of the inbox's index")

        c.cut_power(*c.running)
        c.restore("ledger-0")
        c.wipe("ledger-1", "sequencer-0", "gateway-0")
        c.start(*(name for name in c.running if name != "ledger-2"))
        trust_disk(c, "ledger-0")
        c.rebuild("--yes")
        c.trading()

        if CONTROL:
            c.wipe("ledger-2")
        c.start("ledger-2"), c.ready("ledger-2")
        for _ in range(20):
            if (leader := c.leader("ledger")["name"]) == "ledger-2":
                break
            c.kill(leader), time.sleep(2), c.start(leader), c.ready(leader)
        else:
            raise Broken("ledger-2 never led")
        c.trading()

        bob = c.wallet("bob")
        bob("faucet", 5, "USDC", 1, "FEE")
        bob("deposit", 5, "USDC", 1, "FEE")
        c.blocks(35)
        refusing = c.status()["refusing"]
        check(not refusing, f"after one new deposit, trades are refused: {refusing}")
        usable = bob.held("available")
        check(usable == {"USDC": 5}, f"of a final deposit of 5 USDC, {show(usable)} can be spent")
        return "the replica served only the new history"


main(scenario)
