"""An earlier release's ledger is sent thousands of generated calls, most of them refused or hostile, and is killed.
This release must replay its log and its snapshot into the same blocks. The argument is a seed."""

import json
import random
import re

import grpc
from nacl.signing import SigningKey

import lib
from exports import chain_of
from lib import *
from own_client import Node, connect, field, item_list, uint, wire

NEW = lib.VEIL
draw = random.Random(next((int(it) for it in sys.argv[1:] if it.isdigit()), 1))
VECTORS = json.loads(Path(os.environ["VEIL_SOURCE"], "tests/vectors/vectors.json").read_text())
SAMPLES = [bytes.fromhex(it["encoding"])[40:-64] for it in VECTORS["wire"]["transactions"]]
FAUCET = b"\x00" + item_list([uint(0, 16) + uint(10**9, 64), uint(1, 16) + uint(100, 64)])


def key():
    """Among them are those that later releases read as Schnorr keys."""
    return draw.choice([draw.randbytes(32), bytes(32), bytes(20) + b"veil/schnorr"])


def signature():
    marked = draw.choice([bytes(56), draw.randbytes(56)]) + b"schnorr1"
    return draw.choice([draw.randbytes(64), bytes(64), marked, marked + bytes(44)])


def call():
    amount = draw.choice([0, 1, 50, 10**9, 2**64 - 1])
    asset = uint(draw.choice([0, 1, 1003, 1004, 65535]), 16)
    sample = draw.choice(SAMPLES)
    exit_ = SAMPLES[3][1:]
    decree = draw.choice(
        [b"\x01" + uint(amount % 2**25, 32), b"\x07" + key(), b"\x04" + key(), b"\x09", b"\x0a"]
    )
    made = draw.choice(
        [
            FAUCET,
            sample,
            sample,
            b"\x00" + item_list([asset + uint(amount, 64)] * draw.choice([0, 1, 500])),
            b"\x01" + key() + asset + uint(amount, 128),
            bytes([draw.choice([3, 9])]) + key() + exit_[32:],
            b"\x08" + item_list([key() + signature() for _ in range(draw.choice([0, 1, 2]))]),
            b"\x0b" + key() + key() + signature(),
            b"\x0c" + uint(amount, 64),
            b"\x0d" + uint(draw.randrange(2), 64) + decree + (key() + signature()[:64]) * 2,
            bytes([draw.choice([14, 15])]) + SAMPLES[6][1:],
        ]
    )
    if draw.random() < 0.3:
        patch = draw.choice([b"veil/schnorr", b"schnorr1", b"\xff" * 4, draw.randbytes(1)])
        at = draw.randrange(1, len(made))
        made = (made[:at] + patch + made[at + len(patch) :])[: len(made)]
    return made


def flood(c, chain, count):
    """Each sender also bids for its nonces twice, so a block shows what the pool admitted."""
    taken = 0
    ledgers = [Node(c.dir, node) for node in c.nodes("ledger")]
    for _ in range(count):
        sender = SigningKey(draw.randbytes(32))
        for nonce, body in [(0, FAUCET), (1, call()), (1, FAUCET), (draw.randrange(4), call())]:
            sent = field(1, item_list([wire.transaction(sender, chain, nonce, body)["encoding"]]))
            for ledger in list(ledgers):
                try:
                    ledger.call("Submit", sent)
                    taken += 1
                except grpc.RpcError as error:
                    if error.code() != grpc.StatusCode.INVALID_ARGUMENT:
                        ledgers.append(ledgers.pop(0))
                        continue
                break
    return taken


def export(c, name):
    """Without its format version and its end."""
    c.ledger("export", "--out", c.scratch / name)
    return chain_of(c.scratch / name)[9:]


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        config = c.dir / "ledger-1/node.toml"
        text = re.sub(
            r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 20000", config.read_text()
        )
        config.write_text(text)
        veil("cluster", "restart", "--dir", c.dir, "ledger-1")
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        chain, taken = connect(c)[0], 0
        for fate in "keep", "reorder", "drop":
            taken += flood(c, chain, 300)
            c.reorg(2, fate)
        c.blocks(5)
        before = export(c, "before")
        # These are still in the pool, in the log and in a snapshot, when the release changes.
        c.stall(True)
        taken += flood(c, chain, 300)
        if taken < 3000:
            raise Broken(f"only {taken} calls reached the log")
        c.kill(*c.nodes("ledger"))
        c.down()

        lib.VEIL = NEW
        c.start(*c.nodes("ledger"))
        stall = lambda: veil("ledger", "set", "--stalled", "false", "--cluster", c.dir, must=False)
        check(within(90, lambda: not stall().code), "the ledger did not come back")
        c.up()
        c.blocks(6)
        down = [node["name"] for node in c.status()["nodes"] if not node["up"]]
        check(not down, f"{down} stopped after the upgrade")
        check(export(c, "after").startswith(before), "the old blocks have changed")
        check(alice.held() == {"ETH": 5}, "the deposit is gone")
        c.audit()
    return f"{taken} generated calls replayed into the same blocks"


main(scenario)
