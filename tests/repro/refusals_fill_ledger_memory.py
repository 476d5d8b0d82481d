"""One client with no funds sends 100,000 ledger transactions that are refused, in four rounds. The ledger's state, which it keeps in memory, must not keep growing with them. Frequent snapshots show its size.

The control signs them for another chain, so the ledger has nothing to remember."""

import os

import client
from client import SigningKey, field, item_list, uint
from fleet import *

ROUNDS, EACH, KEYS = 4, 25_000, 12_500


def scenario():
    with fleet(sequencer=1) as c:
        config = c.home("ledger-0") / "node.toml"
        c.stop("ledger-0")
        config.write_text(
            config.read_text().replace("every_bytes = 536870912", "every_bytes = 300000")
        )
        c.start("ledger-0")
        c.trading()
        keys = c.scratch / "public" / "keys"
        keys.mkdir(parents=True)
        (keys / "ledger-0").symlink_to(c.dir / "ledger-0" / "keys")
        ledger = client.Node(keys.parent, c.nodes("ledger")[0])
        chain = bytes(32) if CONTROL else ledger.call("GetStatus")[2][0][8:40]
        account = client.Owner(os.urandom(16), chain).account
        signers, sizes = [SigningKey.generate() for _ in range(KEYS)], []

        def snapshot_mib():
            files = (c.home("ledger-0") / "data").glob("**/snapshots/**/*")
            return max(file.stat().st_size for file in files) / 2**20

        for turn in range(ROUNDS):
            began = time.monotonic()
            for at in range(turn * EACH, (turn + 1) * EACH, 1000):
                calls = (
                    (signers[n % KEYS], b"\1" + account + uint(1, 16) + uint(n + 1, 128))
                    for n in range(at, at + 1000)
                )
                signed = [
                    client.wire.transaction(key, chain, 0, call)["encoding"] for key, call in calls
                ]
                ledger.call("Submit", field(1, item_list(signed)))
                time.sleep(max(0, began + (at % EACH + 1000) / 4000 - time.monotonic()))
            c.blocks(2)
            sizes.append(snapshot_mib())
            say(f"{time.monotonic() - began:.0f} s, {sizes[-1]:.1f} MiB")
        grown = sizes[-1] - sizes[0]
        check(
            grown < 2,
            f"the last {(ROUNDS - 1) * EACH} refusals, which cost nothing, took {grown:.1f} MiB",
        )
        return "refusals do not pile up in memory"


main(scenario)
