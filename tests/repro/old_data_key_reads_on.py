"""After `rotate-key data`, its thief keeps only "the disks copied before" (governing.md). So 50 blocks later the old key must not read an order from the exchange's disk. In the control the order comes after the rotation."""

import struct

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fleet import *

AMOUNT = 731_942_856_107_353


def shows(path, key, context):
    """Opens each entry of a log as docs/spec/storage.md has it."""
    try:
        data, at = path.read_bytes(), 3
    except FileNotFoundError:
        return False
    while (at := data.find(b"\2", at + 1)) > 0:
        (length,) = struct.unpack_from("<I", data, at - 4)
        if 41 < length <= len(data) - at:
            own = blake3(key + data[at + 1 : at + 25], derive_key_context="veil/data-key/2")
            try:
                plain = AESGCM(own.digest()).decrypt(
                    bytes(12), data[at + 25 : at + length], context
                )
            except InvalidTag:
                continue
            if struct.pack("<Q", AMOUNT) in plain:
                return True


def scenario():
    with fleet(sequencer=1, exchange=1, block_time="500ms") as c:
        home = c.home("exchange-0")
        key = lambda: bytes.fromhex((home / "keys" / "data.key").read_text().split()[0])
        chain = json.loads(c.http("gateway-0", "/api/state")[1])["chain"]["id"]
        context, old = bytes.fromhex(chain) + b"exchange's log entry", key()
        reads = lambda it: any(shows(path, it, context) for path in home.rglob("*.wal"))
        (alice,) = c.funded(alice=f"{AMOUNT} T0 1 FEE")
        if CONTROL:
            c.operator("rotate-key", "data")
        alice("sell", AMOUNT, "T0/T1", "--price", 1)
        if not reads(key()):
            raise Broken("the search does not find an order that has only just been made")
        alice("cancel", "--all")
        if not CONTROL:
            c.operator("rotate-key", "data")
        c.blocks(50)
        check(
            within(10, lambda: not reads(old)),
            "50 blocks after it was replaced, the old key reads a cancelled order from the exchange's disk",
        )
        return "the old key reads no order"


main(scenario)
