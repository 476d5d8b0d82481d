"""A trade's private data must be gone from the sequencers' disks about 23 blocks after its batch is final (P3)."""

import struct
import tomllib

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lib import *

CONTROL, AMOUNT, WAIT_BLOCKS = sys.argv[1:] == ["control"], 731_942_856_107_353, 70


def unseal(key, context, sealed):
    """As docs/spec/storage.md has it. None if it does not open."""
    own = blake3(key + sealed[1:25], derive_key_context="veil/data-key/2").digest()
    try:
        return AESGCM(own).decrypt(bytes(12), sealed[25:], context)
    except InvalidTag:
        return None


def plain_texts(path, key):
    """All that the key opens in one file: the whole of it, or its log entries of actions."""
    data = path.read_bytes()
    if len(data) > 41 and data[0] == 2 and (plain := unseal(key, path.name.encode(), data)):
        yield plain
    at = 0
    while path.suffix == ".wal" and (at := data.find(b"\0", at + 1)) > 0:
        if 4 <= at < len(data) - 50 and data[at + 5] == 2:
            (length,), (outline,) = (
                struct.unpack_from("<I", data, at - 4),
                struct.unpack_from("<I", data, at + 1),
            )
            if 0 < outline < length - 46 and at + length <= len(data):
                if plain := unseal(
                    key, data[at : at + 5 + outline], data[at + 5 + outline : at + length]
                ):
                    yield plain


def holders(c):
    found = []
    for node in c.nodes("sequencer"):
        config = c.dir / node["name"] / "node.toml"
        key = bytes.fromhex(
            (config.parent / tomllib.loads(config.read_text())["sequencer"]["data_key"])
            .read_text()
            .split()[0]
        )
        for path in Path(node["data_dir"]).rglob("*"):
            try:
                if (
                    path.is_file()
                    and "cache" not in path.parts
                    and any(struct.pack("<Q", AMOUNT) in plain for plain in plain_texts(path, key))
                ):
                    found.append(str(path.relative_to(c.dir)))
            except FileNotFoundError:
                pass
    return found


def scenario():
    with cluster("1s", "--exchanges", 0, "--prover-slots", 1) as c:
        if CONTROL:  # small log files, which other trades then fill
            c.down()
            for config in c.dir.glob("sequencer-*/node.toml"):
                config.write_text(
                    config.read_text().replace(
                        "snapshot_every_bytes = 536870912", "snapshot_every_bytes = 65536"
                    )
                )
            c.up()
        alice, bob = c.funded(alice=f"{AMOUNT * 3} T0 1 FEE", bob="5000 T1 1 FEE")
        alice("offer", "--give", AMOUNT, "T0", "--get", 7, "T1", "--out", c.scratch / "offer.json")
        bob("accept", c.scratch / "offer.json")
        if not holders(c):
            raise Broken("the search does not find a trade that has only just been made")
        c.settle(bob)
        final = c.ledger("status")["height"]
        veil(
            "load",
            "--cluster",
            c.dir,
            "--out",
            c.scratch / "load",
            "--rate",
            15,
            "--traders",
            10,
            "--seconds",
            15,
            must=False,
            timeout=200,
        )
        until(lambda: c.ledger("status")["height"] >= final + WAIT_BLOCKS, "more blocks", 150, 1)
        left, waited = holders(c), c.ledger("status")["height"] - final
        check(
            not left,
            f"{waited} blocks after it was final, the data key still reads the trade's amount in {left}",
        )
        return f"{waited} blocks after it was final, no sequencer's disk holds the trade"


main(scenario)
