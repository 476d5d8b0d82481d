"""The ledger goes on from an old copy with `trust-disk`. An absent replica, whose disk has the blocks that were given up, then starts while the others are down. It must not serve those blocks as final. In the control its operator empties its `data` first."""

import grpc

import client
from fleet import *


def header(c, name, height):
    """The final header that this replica gives, or `None` if it declines."""
    assert height < 1 << 14
    request = bytes([8, height & 127 | 128, height >> 7])
    node = next(it for it in c.listed if it["name"] == name)
    try:
        return client.Node(c.scratch / "public", node).call("GetHeader", request).get(1, [None])[0]
    except grpc.RpcError:
        return None


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        c.listed, config = c.nodes("ledger"), c.home("ledger-2") / "node.toml"
        config.write_text(
            config.read_text().replace("every_bytes = 536870912", "every_bytes = 1000")
        )
        keys = c.scratch / "public" / "keys"
        keys.mkdir(parents=True)
        for name in c.named("ledger"):
            (keys / name).symlink_to(c.dir / name / "keys")
        c.stop("ledger-2"), c.start("ledger-2")
        c.back_up("ledger-0")
        c.funded(alice="777 USDC 1 FEE")
        height = c.status()["height"]
        until(lambda: header(c, "ledger-2", height), "a final block")
        current = c.home("ledger-2") / "data/raft/snapshots/current"
        for _ in range(2):
            before = current.read_bytes()
            until(lambda before=before: current.read_bytes() != before, "a later snapshot")

        c.cut_power(*c.running)
        c.restore("ledger-0")
        c.wipe("ledger-1", *(["ledger-2"] if CONTROL else []))
        c.start("ledger-0", "ledger-1")
        trust_disk(c, "ledger-0")
        kept = until(lambda: header(c, "ledger-0", height), "the new history's block", 180)
        c.kill("ledger-0", "ledger-1")

        c.start("ledger-2")
        until(lambda: "members" in c.http("ledger-2", "/ready")[1], "its wait for the others")
        served = within(3, lambda: header(c, "ledger-2", height))
        check(not served, "the returning replica served a block that was given up")
        c.start("ledger-0", "ledger-1")
        until(lambda: header(c, "ledger-2", height) == kept, "the new history on ledger-2")
        return "the replica served only the new history"


main(scenario)
