"""Prints vectors.json: a genesis, a trade, a split, a withdrawal and an exit, with every value.

This program shares no code with the Rust implementation, and follows protocol.md, signatures.md,
standing-orders.md, ledger.md and wire.md in docs/spec. tests/vectors.rs in crates/protocol and
crates/api must reach the same results.
"""

import json
import struct
from dataclasses import asdict, dataclass

from nacl.signing import SigningKey

import exchange
import protocol
import schnorr
import standing
import wire
from encoding import byte_list, hashed, item_list, packed, tagged, uint
from poseidon2 import P, compress
from protocol import (
    Fill,
    Genesis,
    Note,
    NoteKeys,
    Owner,
    Slot,
    State,
    Terms,
    limbs,
)
from wire import numbers

CHAIN = bytes(range(32))
RECEIPT_KEY = bytes(range(100, 132))
UNSEALING_KEY = bytes(range(1, 33))
SPLIT_MATERIAL = bytes(range(150, 182))
PAYEE = bytes(range(200, 232))
FLAT_FEE, BATCH, HEIGHT = 24, 2**32 + 7, 1_000
MOST = 2**64 - 1
EMPTY: Slot = (0, 0)

EMPTY_STATE = State(0, 0, 0, 0, [], [])
GENESIS = Genesis(
    flat_fee=FLAT_FEE,
    operator_key=bytes(SigningKey(bytes(range(32))).verify_key),
    receipt_key=bytes(SigningKey(RECEIPT_KEY).verify_key),
    sealing_key=wire.sealing_key(UNSEALING_KEY),
    tokens=[("FEE", 4), ("USDC", 6), ("T0", 0)],
    aged_seed=bytes(range(2, 34)),
    aged_count=0,
    block_time_ms=12_000,
    admin_key=bytes(SigningKey(bytes(range(3, 35))).verify_key),
    bond=2**40 + 1,
    operator_funds=2**41 + 2,
    exit_delay=21_600,
)

Json = dict[str, object]


@dataclass
class Leg:
    owner: Owner
    note: Note
    terms: Terms
    fill: Fill
    salt: bytes
    counterparty: bytes = bytes(28)
    from_empty: bool = False

    def successor(self) -> Note:
        keys = self.owner.successor_keys(self.note.keys.key, self.salt)
        return Note(keys, self.note.keys.nullifier, self.fill.applied(self.terms, self.note.slots))


class Batch:
    """Collects the vectors of deposits, and then of actions."""

    def __init__(self) -> None:
        self.deposits: list[Json] = []
        self.actions: list[Json] = []
        self.leaves: list[list[int]] = []
        self.deposited: list[Note] = []
        self.encoded_legs: list[bytes] = []
        self.posted_legs: list[bytes] = []
        self.posted_actions: list[tuple[list[bytes], bytes | None]] = []
        self.receipts: list[bytes] = []
        self.nullifiers: list[bytes] = []
        self.signed: list[tuple[bytes, bytes, bytes]] = []

    def deposit(
        self, entropy: bytes, nonce: int, index: int, slots: list[Slot], is_schnorr: bool
    ) -> Note:
        owner = Owner(entropy, CHAIN, is_schnorr)
        origin = protocol.deposit_origin(owner.account, nonce, index)
        note = Note(owner.deposit_keys(origin), origin, slots)
        self.leaves.append(note.commitment())
        self.deposited.append(note)
        self.deposits.append(
            {"entropy": entropy, "nonce": nonce, "index": index, "account": owner.account}
            | {"note": describe(note), "exit_signature": exit_signature(note)}
            | {"revocation": note.keys.sign(tagged("veil/revoke", CHAIN))}
            | {"compensation": note.keys.sign(tagged("veil/compensation", CHAIN, PAYEE))}
        )
        return note

    def leg(self, leg: Leg, withdrawal: bytes | None) -> Json:
        keys, successor = leg.note.keys, leg.successor()
        pad = leg.owner.pad(keys.key, leg.salt)
        named = leg.note.id() + successor.keys.lock + limbs(leg.counterparty)
        digest = compress(named + leg.terms.elements(leg.from_empty) + pad)
        signature = keys.sign_order(CHAIN, leg.salt, digest, withdrawal)
        ciphertext = leg.fill.encrypted(leg.terms, pad)
        if protocol.is_name(keys.key):
            ciphertext = protocol.narrowed(ciphertext)
            posted = packed(successor.commitment() + ciphertext)
        else:
            digest = digest[:5]
            posted = packed(digest + successor.commitment() + ciphertext) + signature[:32]
            message = protocol.order_message(CHAIN, leg.salt, digest, withdrawal)
            self.signed.append((keys.key, signature, message))
        order = leg.note.head() + leg.terms.encoded(leg.from_empty, leg.counterparty)
        order += packed(successor.keys.lock + pad) + leg.salt
        self.encoded_legs.append(order + signature + leg.note.balances())
        self.posted_legs.append(keys.key + leg.salt + posted)
        self.nullifiers.append(keys.nullifier)
        self.leaves.append(successor.commitment())
        return {
            "key": keys.key,
            "from_empty": leg.from_empty,
            "terms": asdict(leg.terms) | {"counterparty": leg.counterparty},
            "salt": leg.salt,
            "fill": asdict(leg.fill),
            "pad": packed(pad),
            "digest": packed(digest),
            "signature": signature,
            "ciphertext": packed(ciphertext),
            "successor": describe(successor),
            "posted": self.posted_legs[-1],
        }

    def action(self, legs: list[Leg], withdrawn: Slot | None = None) -> None:
        withdrawal = withdrawn and uint(withdrawn[0], 16) + uint(withdrawn[1], 64) + PAYEE
        promised = [
            leg.note.keys.nullifier + packed(leg.successor().commitment()) + uint(position, 64)
            for position, leg in enumerate(legs, len(self.leaves))
        ]
        place = uint(BATCH, 64) + uint(len(self.actions), 32) + uint(HEIGHT + 50, 32)
        promise = place + item_list(promised)
        self.receipts.append(protocol.receipt(SigningKey(RECEIPT_KEY), CHAIN, promise))
        described = [self.leg(leg, withdrawal) for leg in legs]
        self.posted_actions.append((self.posted_legs[-len(legs) :], withdrawal))
        envelopes = b"".join(b"\x00" + leg for leg in self.encoded_legs[-len(legs) :])
        variant, rest = (b"\x01", withdrawal) if withdrawal else (b"\x00", legs[0].fill.encoded())
        self.actions.append(
            {
                "withdrawal": withdrawal,
                "legs": described,
                "receipt": self.receipts[-1],
                "submission": protocol.VERSION + variant + envelopes + rest,
            }
        )


def exit_signature(note: Note) -> bytes:
    return note.keys.sign(tagged("veil/exit", CHAIN, packed(note.commitment()), PAYEE))


def describe(note: Note) -> Json:
    return {
        "key": note.keys.key,
        "secret": packed(note.keys.secret),
        "origin": note.origin,
        "slots": [{"asset": asset, "amount": held} for asset, held in note.slots],
        "nullifier": note.keys.nullifier,
        "lock": packed(note.keys.lock),
        "id": packed(note.id()),
        "commitment": packed(note.commitment()),
    }


def story(third_rules: bool) -> Batch:
    """The amounts fill every limb, and reach 1 and 2^64 - 1. Bob's deposit is of the old kind."""
    batch = Batch()
    ann_entropy, bob_entropy = bytes(range(32, 64)), bytes(range(64, 80))
    ann, bob = Owner(ann_entropy, CHAIN, third_rules), Owner(bob_entropy, CHAIN, third_rules)
    full = [(0, 5_000), *((asset, 3**asset) for asset in range(35, 41)), (65_535, MOST)]
    anns = batch.deposit(ann_entropy, 0, 0, full, third_rules)
    bobs = batch.deposit(bob_entropy, 2**40 + 3, 255, [(0, 12), (40, 1), *[EMPTY] * 6], False)

    sold = 0xFEDC_BA98_7654_3210
    sell = Terms(7, 65_535, 6, 40, MOST, 1, 1, 2**53 + 1, MOST, 2**25 - 1, 2**26 - 1)
    buy = Terms(1, 40, 5, 65_535, 1, sold - 1, 2**60 + 2**30 + 5, 0, sold, 12, HEIGHT)
    maker = Leg(ann, anns, sell, Fill(sold, 1, 12), b"salt-ann")
    taker = Leg(bob, bobs, buy, Fill(1, sold, 12), b"salt-bob", anns.keys.nullifier)
    batch.action([maker, taker])

    parent, salt = maker.successor(), b"to-split"
    fresh = Note(NoteKeys.of(SPLIT_MATERIAL, third_rules), bytes(28), [EMPTY] * 8)
    give = Terms(2, 36, 0, 0, 777, 0, 0, 3**36 - 777, MOST, 124, HEIGHT + 1)
    take = Terms(0, 0, 3, 36, 0, 777, 777, 0, 777, -100, HEIGHT + 1)
    source = Leg(ann, parent, give, Fill(777, 0, 124), salt, fresh.keys.nullifier)
    split = Leg(ann, fresh, take, Fill(0, 777, -100), b"new-note", parent.keys.nullifier, True)
    batch.action([source, split])

    out = Terms(3, 36, 0, 0, 777, 0, 0, 0, MOST, FLAT_FEE, HEIGHT + 2)
    batch.action([Leg(ann, split.successor(), out, Fill(777, 0, FLAT_FEE), b"withdraw")], (36, 777))
    return batch


def transactions(batch: Batch) -> list[dict[str, bytes]]:
    """One of each kind. They show the encoding, and a ledger would refuse most."""
    note, receipt = batch.deposited[1], batch.receipts[0][1:]
    path = item_list([packed(batch.leaves[0])])
    leaving = note.head() + note.balances() + PAYEE + exit_signature(note)
    leaving += uint(5, 64) + uint(1, 64) + path
    calls = [
        item_list([numbers(1, 16, 64)]),
        PAYEE + numbers(3, 16, 128),
        item_list([packed(note.keys.lock) + note.balances()]),
        leaving,
        leaving + uint(6, 64) + bytes(28) + b"\xff" * 28 + path,
        receipt + b"\x01" + receipt[:-64] + item_list([bytes([9] * 32)]),
    ]
    signer, whole = SigningKey(bytes([1] * 32)), byte_list(b"a batch")
    piece = uint(8, 64) + hashed("veil/ledger/batch", whole) + uint(7, 32) + uint(0, 32)
    signed = [wire.transaction(signer, CHAIN, 7, uint(n, 8) + call) for n, call in enumerate(calls)]
    return [*signed, wire.transaction(signer, CHAIN, 0, b"\x06" + piece + whole)]


def wire_vectors(batch: Batch) -> Json:
    head, final = (wire.sample_header(height, EMPTY_STATE.encoded()) for height in (103, 100))
    settings = numbers(21, 32, 32) + struct.pack("<d", 0.5) + uint(23, 64) + b"\x01"
    leg, swap = protocol.VERSION + batch.encoded_legs[0], b"\x00" + b"".join(batch.posted_legs[:2])
    return {
        "unsealing_key": UNSEALING_KEY,
        "sealed_first_leg": wire.sealed(GENESIS.sealing_key, bytes(range(4, 36)), leg),
        "spend": protocol.VERSION + b"\x00" + batch.receipts[0][1:] + swap,
        "refusal": protocol.VERSION + b"\x07\x02" + uint(12_000, 32),
        "transactions": transactions(batch),
        "status": uint(20, 64) + head + final + settings + numbers(24, 64, 64, 128),
        "head_hash": hashed("veil/ledger/header", head),
    }


def note_roots(batch: Batch) -> list[bytes]:
    counts = range(1, len(batch.leaves) + 1)
    return [packed(protocol.tree_root(batch.leaves[:count])) for count in counts]


def third_rules_vectors() -> Json:
    batch, governor = story(True), [bytes(SigningKey(bytes([n] * 32)).verify_key) for n in range(3)]
    signature_sum = protocol.signature_sum(batch.signed)
    header = uint(BATCH, 64) + EMPTY_STATE.root() + uint(HEIGHT, 32) + uint(2, 32) + item_list([])
    end = signature_sum + packed(protocol.nullifier_root(batch.nullifiers))
    genesis = GENESIS.encoded(EMPTY_STATE) + b"\x01" + b"".join(governor) + b"\x01"
    return {
        "offset": schnorr.encoded(schnorr.named("offset")),
        "generator": schnorr.encoded(schnorr.GENERATOR),
        "deposits": batch.deposits,
        "actions": batch.actions,
        "signature_sum": signature_sum,
        "note_roots": note_roots(batch),
        "posted_batch": b"\x03" + header + protocol.packed_actions(batch.posted_actions) + end,
        "genesis": {"file": b"\x03" + genesis, "chain": hashed("veil/genesis", genesis)},
    }


def line_vectors(version: int) -> Json:
    governor = b"".join(bytes(SigningKey(bytes([n] * 32)).verify_key) for n in range(3))
    genesis = GENESIS.encoded(EMPTY_STATE) + b"\x01" + governor + uint(version - 2, 8)
    described = {"file": uint(version, 8) + genesis, "chain": hashed("veil/genesis", genesis)}
    return standing.vectors(CHAIN, PAYEE, EMPTY_STATE.root(), version >= 6) | {"genesis": described}


def vectors() -> Json:
    batch = story(False)
    genesis = GENESIS.encoded(EMPTY_STATE)
    counts = (BATCH + 1, len(batch.actions), HEIGHT, len(batch.deposits))
    states = [EMPTY_STATE, State(*counts, batch.leaves, batch.nullifiers)]
    inputs = [[0] * 16, list(range(16)), [P - 1] * 16]
    return {
        "chain": CHAIN,
        "flat_fee": FLAT_FEE,
        "receipt_key": RECEIPT_KEY,
        "split_material": SPLIT_MATERIAL,
        "payee": PAYEE,
        "batch": BATCH,
        "height": HEIGHT,
        "compressions": [{"input": packed(x), "output": packed(compress(x))} for x in inputs],
        "deposits": batch.deposits,
        "actions": batch.actions,
        "signature_sum": protocol.signature_sum(batch.signed),
        "note_roots": note_roots(batch),
        "exchange": exchange.vectors(CHAIN),
        "wire": wire_vectors(batch),
        "states": [{"encoding": state.encoded(), "root": state.root()} for state in states],
        "genesis": asdict(GENESIS)
        | {"file": protocol.VERSION + genesis, "chain": hashed("veil/genesis", genesis)},
        "third_rules": third_rules_vectors(),
        "fifth_rules": line_vectors(5),
        "sixth_rules": line_vectors(6),
    }


if __name__ == "__main__":
    print(json.dumps(vectors(), indent=1, default=bytes.hex))
