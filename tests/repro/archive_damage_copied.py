"""A flipped bit in the ledger leader's archive is copied unchecked to each replica that is refilled, until no sound copy is left."""

import re

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        for node in c.nodes("ledger"):  # Stands for a chain whose log has been cut once.
            config = c.dir / node["name"] / "node.toml"
            config.write_text(
                re.sub(
                    r"snapshot_every_bytes = \d+",
                    "snapshot_every_bytes = 30000",
                    config.read_text(),
                )
            )
            stop(c, node)
            start(c, node)
        c.accepting()
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        for _ in range(2):
            alice("withdraw", 1, "USDC", "--wait")
        c.blocks(6)
        leader = c.leader("ledger")
        archive = Path(leader["data_dir"]) / "archive" / "transactions-v1.data"
        if not CONTROL:
            with open(
                archive, "r+b"
            ) as file:  # In the chain's first transaction, a call to the faucet.
                file.seek(40)
                byte = file.read(1)[0]
                file.seek(40)
                file.write(bytes([byte ^ 1]))

        # Each follower gets a new disk, one at a time, as docs/recovery.md says.
        for node in c.nodes("ledger"):
            if node["name"] != leader["name"]:
                stop(c, node)
                shutil.rmtree(node["data_dir"])
                start(c, node)
                until(
                    lambda: not any(it["waiting_for"] for it in c.nodes("ledger")),
                    "a group that waits for nothing",
                )
                c.blocks(10)
        print(
            "byte 40 on each replica:",
            [
                (Path(it["data_dir"]) / "archive" / archive.name).read_bytes()[40]
                for it in c.nodes("ledger")
            ],
        )
        audit = veil("audit", "--cluster", c.dir, must=False, timeout=200)
        check(
            audit.json.get("valid"),
            f"a final block is lost on every replica, and the audit exits {audit.code}: {audit.message[-250:]}",
        )
        return "the chain can still be audited"


main(scenario)
