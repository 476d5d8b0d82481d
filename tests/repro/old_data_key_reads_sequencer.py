"""After `rotate-key data`, its thief keeps only "disks copied before, or within 25 blocks" (governing.md).

So the old key must soon open nothing on a sequencer's disk. In the control one more trade settles after the rotation.
"""

import fnmatch
import struct
from contextlib import suppress

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

import client
from fleet import *
from raw import Raw

AMOUNT = 731_942_856_107_353


def opened(key, sealed, context):
    own = blake3(key + sealed[1:25], derive_key_context="veil/data-key/2")
    try:
        return AESGCM(own.digest()).decrypt(bytes(12), sealed[25:], context)
    except InvalidTag:
        return b""


def contents(home, pattern):
    for folder, _, names in os.walk(home):
        for name in fnmatch.filter(names, pattern):
            with suppress(FileNotFoundError):
                yield Path(folder, name).read_bytes()


def entries(log, key):
    """The groups of actions in a log: a length, a zero, an outline with its length, and the sealed actions."""
    data = log.rstrip(b"\0") + bytes(16)
    for at in range(4, len(data) - 5):
        length, mark, outline = struct.unpack_from("<IBI", data, at - 4)
        if not mark and 32 < outline < length - 46 and length <= len(data) - at:
            head = at + 5 + outline
            yield opened(key, data[head : at + length], data[at:head])


def scenario():
    with fleet(block_time="500ms") as c:
        raw, home = Raw(c), c.home("sequencer-0")
        old = bytes.fromhex((home / "keys" / "data.key").read_text().split()[0])
        who = client.Owner(os.urandom(16), raw.owner.chain)
        ledger = client.Node(c.scratch / "public", c.nodes("ledger")[0])
        [note] = client.deposit(ledger, who, [(0, 100), (1, AMOUNT)], 1)
        until(lambda: client.is_live(raw.gateway, note), "usable deposit")
        until(raw.withdraw, "receipt", 60, 0.5)
        until(lambda: raw.final_actions() == 1, "final trade", 120)
        # The snapshots that follow a final batch must be over.
        c.blocks(45)
        c.kill("prover-0")
        until(lambda: "prover" in (c.status()["refusing"] or ""), "refusal")
        refused = client.withdrawal(who, note, 8, 10**5)[0]
        until(lambda: raw.send(refused, resend=True) in ("Unavailable", "RefusedBefore"), "refusal")

        def reads_snapshot():
            return any(opened(old, it, b"live") for it in contents(home, "live"))

        def reads_log():
            logged = (plain for log in contents(home, "*.wal") for plain in entries(log, old))
            return any(struct.pack("<Q", AMOUNT) in plain for plain in logged)

        until(reads_snapshot, "snapshot under the first key")
        say("before the rotation the key reads the refused trade:", reads_log())
        c.start("prover-0"), c.trading()
        c.operator("rotate-key", "data")
        if CONTROL:
            until(lambda: raw.withdraw(1), "receipt", 60, 0.5)
        c.blocks(25)
        check(within(45, lambda: not reads_snapshot()), "the old key reads which notes are spent")
        check(
            within(45, lambda: not reads_log()),
            "the old key reads a refused trade, with its note's balances, from the log",
        )
    return "the old key opens nothing"


main(scenario)
