"""Ledger replicas that start before their log's disk is mounted erase the whole archive on their second disk."""

import re

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        ledgers = c.nodes("ledger")
        archives = [c.scratch / f"second-disk-{node['name']}" for node in ledgers]
        c.down()
        for node, archive in zip(ledgers, archives, strict=False):
            # The archive goes on a second disk. The short log stands for a chain whose log has been cut once.
            config = c.dir / node["name"] / "node.toml"
            text = config.read_text().replace('"data/archive"', f'"{archive}"')
            config.write_text(
                re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 30000", text)
            )
            shutil.move(Path(node["data_dir"]) / "archive", archive)
        c.up()
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        alice("withdraw", 1, "USDC", "--wait")
        c.blocks(6)
        height = c.ledger("status")["final_height"]
        c.kill(*c.status()["nodes"])
        sizes = lambda: [(archive / "transactions-v1.data").stat().st_size for archive in archives]
        before = sizes()

        # After the power cut, the replicas start while `data` is still an empty mount point.
        folders = [] if CONTROL else [Path(node["data_dir"]) for node in ledgers]
        for folder in folders:
            folder.rename(folder.with_name("unmounted"))
            folder.mkdir()
        for node in ledgers:  # One at a time, so that they never found a new group.
            veil("cluster", "start", "--dir", c.dir, node["name"], must=False)
            time.sleep(1.5)
            stop(c, node)
        for folder in folders:
            shutil.rmtree(folder)
            folder.with_name("unmounted").rename(folder)
        after = sizes()

        # Every disk is mounted now, and none has failed.
        for node in c.status()["nodes"]:
            veil("cluster", "start", "--dir", c.dir, node["name"], must=False)
        is_back = within(30, lambda: (c.status()["height"] or 0) >= height)
        print("bytes of transactions before and after:", before, after)
        check(
            is_back,
            f"the archives went from {before} to {after} bytes, and the ledger waits for {c.nodes('ledger')[0]['waiting_for']}",
        )
        if is_back:
            c.audit()
        return "the chain went on from its last block"


main(scenario)
