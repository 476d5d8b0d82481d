"""Keys, notes, orders, signatures, receipts, states and genesis, as docs/spec/protocol.md defines them."""

from dataclasses import dataclass
from itertools import pairwise

from blake3 import blake3
from nacl.signing import SigningKey

import schnorr
from encoding import (
    byte_list,
    elements_from,
    hashed,
    item_list,
    number,
    packed,
    stream,
    tagged,
    uint,
)
from poseidon2 import Elements, add, compress

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
WIDTHS = [26, 26, 18, 26, 26, 28, 26]
VERSION = b"\x01"

Slot = tuple[int, int]
"""An asset and an amount."""


def amount(x: int, extra: int) -> Elements:
    """A"""
    return [x % 2**26, (x >> 26) % 2**26, (x >> 52) + extra * 2**12]


def limbs(data: bytes) -> Elements:
    return [(int.from_bytes(data, "big") >> shift) % 2**28 for shift in range(196, -1, -28)]


def deposit_origin(account: bytes, nonce: int, index: int) -> bytes:
    return hashed("veil/deposit", account, uint(nonce, 64), uint(index, 32))[:28]


def is_name(key: bytes) -> bool:
    return key.endswith(b"veil/schnorr")


def narrowed(words: Elements) -> Elements:
    return [word % 2**width for word, width in zip(words, WIDTHS, strict=True)]


class NoteKeys:
    def __init__(self, signer: SigningKey | int, secret: bytes) -> None:
        """A number is a Schnorr key."""
        self.signer = signer
        if isinstance(signer, SigningKey):
            self.key = bytes(signer.verify_key)
        else:
            self.key = schnorr.name_of(schnorr.times(signer, schnorr.GENERATOR))
        self.secret = elements_from(secret)
        self.nullifier = hashed("veil/nullifier", self.key)[:28]
        self.lock = compress(limbs(self.nullifier) + self.secret + [1, 0, 0])

    @staticmethod
    def of(material: bytes, is_schnorr: bool) -> "NoteKeys":
        if is_schnorr:
            data = stream(48 + 5 * 8, material, "veil/schnorr-keys")
            return NoteKeys(number(data[:48]) % schnorr.ORDER, data[48:])
        data = stream(32 + 5 * 8, material, "veil/note-keys")
        return NoteKeys(SigningKey(data[:32]), data[32:])

    def sign(self, value: bytes) -> bytes:
        """Anything but an order."""
        if isinstance(self.signer, SigningKey):
            return self.signer.sign(value).signature
        return schnorr.sign(self.signer, schnorr.message(value))

    def sign_order(
        self, chain: bytes, salt: bytes, digest: Elements, withdrawal: bytes | None
    ) -> bytes:
        if isinstance(self.signer, SigningKey):
            return self.sign(order_message(chain, salt, digest[:5], withdrawal))
        return schnorr.sign(
            self.signer, schnorr.message(order_message(chain, salt, [], withdrawal), digest)
        )


class Owner:
    def __init__(self, entropy: bytes, chain: bytes, is_schnorr: bool = False) -> None:
        """`is_schnorr` is for the notes that it makes."""
        self.seed = hashed("veil/seed", byte_list(entropy))
        self.chain = chain
        self.is_schnorr = is_schnorr
        self.account = bytes(SigningKey(stream(32, self.seed, "veil/account")).verify_key)
        self.view_key = stream(32, self.seed, "veil/view-key", chain)

    def keys(self, domain: str, *parts: bytes) -> NoteKeys:
        if not self.is_schnorr:
            return NoteKeys.of(stream(32, self.seed, domain, self.chain, *parts), False)
        spending = number(stream(48, self.seed, "veil/spending-key", self.chain))
        data = stream(48 + 5 * 8, self.view_key, domain, self.chain, *parts)
        return NoteKeys((spending + number(data[:48])) % schnorr.ORDER, data[48:])

    def deposit_keys(self, origin: bytes) -> NoteKeys:
        return self.keys("veil/deposit-keys", origin)

    def successor_keys(self, key: bytes, salt: bytes) -> NoteKeys:
        return self.keys("veil/successor-keys", key, salt)

    def pad(self, key: bytes, salt: bytes) -> Elements:
        if not is_name(key):
            return elements_from(stream(7 * 8, self.seed, "veil/pad", self.chain, key, salt))
        data = stream(7 * 4, self.view_key, "veil/pad", self.chain, key, salt)
        return narrowed([number(data[start : start + 4]) for start in range(0, 28, 4)])


@dataclass
class Note:
    keys: NoteKeys
    origin: bytes
    slots: list[Slot]

    def id(self) -> Elements:
        return compress(self.keys.lock + limbs(self.origin))

    def head(self) -> bytes:
        return self.keys.key + packed(self.keys.secret) + self.origin

    def balances(self) -> bytes:
        return b"".join(uint(asset, 16) + uint(held, 64) for asset, held in self.slots)

    def commitment(self) -> Elements:
        return compress(self.id() + [x for asset, held in self.slots for x in amount(held, asset)])


@dataclass
class Terms:
    give_slot: int
    give_asset: int
    get_slot: int
    get_asset: int
    price_give: int
    price_get: int
    least_get: int
    floor: int
    ceiling: int
    max_fee: int
    expiry: int

    def encoded(self, from_empty: bool, counterparty: bytes) -> bytes:
        amounts = [self.price_give, self.price_get, self.least_get, self.floor, self.ceiling]
        return b"".join(
            [
                uint(from_empty, 8),
                uint(self.give_slot, 8) + uint(self.give_asset, 16),
                uint(self.get_slot, 8) + uint(self.get_asset, 16),
                *(uint(each, 64) for each in amounts),
                uint(self.max_fee % 2**32, 32) + uint(self.expiry, 32),
                b"\x01" + counterparty if any(counterparty) else b"\x00",
            ]
        )

    def elements(self, from_empty: bool) -> Elements:
        flags = self.give_slot + 8 * self.get_slot + 64 * from_empty
        return [
            *amount(self.price_give, self.give_asset),
            *amount(self.price_get, self.get_asset),
            *amount(self.least_get, flags),
            *amount(self.floor, 0),
            *amount(self.ceiling, 0),
            self.max_fee + 2**25,
            self.expiry,
        ]


@dataclass
class Fill:
    give: int
    get: int
    fee: int

    def encoded(self) -> bytes:
        return uint(self.give, 64) + uint(self.get, 64) + uint(self.fee % 2**32, 32)

    def applied(self, terms: Terms, before: list[Slot]) -> list[Slot]:
        """Rule L4."""
        slots = list(before)
        for slot, asset, change in [
            (terms.give_slot, terms.give_asset, -self.give),
            (terms.get_slot, terms.get_asset, self.get),
            (0, 0, -self.fee),
        ]:
            held = slots[slot][1] + change
            slots[slot] = (asset, held) if held else (0, 0)
        return slots

    def encrypted(self, terms: Terms, pad: Elements) -> Elements:
        """Rule L12."""
        given = amount(self.give, terms.give_slot + 8 * terms.get_slot)
        return add(pad, [*given, *amount(self.get, terms.get_asset), self.fee + 2**25])


def order_message(chain: bytes, salt: bytes, digest: Elements, withdrawal: bytes | None) -> bytes:
    option = b"\x00" if withdrawal is None else b"\x01" + withdrawal
    return tagged("veil/order", chain, salt, packed(digest), option)


def signature_sum(signed: list[tuple[bytes, bytes, bytes]]) -> bytes:
    """The s of rule S2, from each leg's key, signature and message."""
    legs = [key + signature[:32] + byte_list(message) for key, signature, message in signed]
    weights = blake3(tagged("veil/weights", item_list(legs))).digest(16 * len(legs))
    total = sum(
        number(weights[16 * i : 16 * i + 16]) * number(signature[32:])
        for i, (_, signature, _) in enumerate(signed)
    )
    return uint(total % GROUP_ORDER, 256)


def packed_actions(actions: list[tuple[list[bytes], bytes | None]]) -> bytes:
    """Rule V11, from each action's posted legs in Borsh and its withdrawal."""
    fields: list[tuple[int, int]] = []
    for legs, withdrawal in actions:
        any_long = not all(is_name(leg[:32]) for leg in legs)
        fields += [(withdrawal is not None, 1), (any_long, 1)]
        for leg in legs:
            fields += [(not is_name(leg[:32]), 1)] * any_long
            if is_name(leg[:32]):
                words = [number(leg[start : start + 4]) for start in range(0, len(leg), 4)]
                fields += [(word, 31) for word in words[:5]] + [(number(leg[32:40]), 64)]
                fields += zip(words[10:], [31] * 8 + WIDTHS, strict=True)
            else:
                fields.append((number(leg), 8 * 152))
        fields += [(number(withdrawal), 8 * 42)] if withdrawal else []
    value = length = 0
    for field, bits in fields:
        value, length = value | field << length, length + bits
    return uint(len(actions) + 2**31, 32) + byte_list(uint(value, length + 7))


def tree_root(leaves: list[Elements]) -> Elements:
    depth = max(1, (len(leaves) - 1).bit_length())
    level = leaves + [[0] * 8] * (2**depth - len(leaves))
    while len(level) > 1:
        level = [compress(a + b) for a, b in zip(level[::2], level[1::2], strict=True)]
    return level[0]


def receipt(signer: SigningKey, chain: bytes, promise: bytes) -> bytes:
    return VERSION + promise + signer.sign(tagged("veil/receipt", chain, promise)).signature


def nullifier_root(inserted: list[bytes]) -> Elements:
    members = [bytes(28), *inserted]
    ordered = [*sorted(members), b"\xff" * 28]
    following = dict(pairwise(ordered))
    return tree_root([compress(limbs(each) + limbs(following[each])) for each in members])


def full_subtrees(leaves: list[Elements]) -> list[Elements]:
    """Their roots, the largest first."""
    if not leaves:
        return []
    size = 1 << (len(leaves).bit_length() - 1)
    return [tree_root(leaves[:size]) if size > 1 else leaves[0], *full_subtrees(leaves[size:])]


@dataclass
class State:
    batches: int
    actions: int
    height: int
    inbox_cursor: int
    notes: list[Elements]
    nullifiers: list[bytes]

    def encoded(self) -> bytes:
        return b"".join(
            [
                uint(self.batches, 64),
                uint(self.actions, 64),
                uint(self.height, 32),
                uint(self.inbox_cursor, 64),
                uint(len(self.notes), 64),
                item_list([packed(root) for root in full_subtrees(self.notes)]),
                uint(len(self.nullifiers), 64),
                packed(nullifier_root(self.nullifiers)),
            ]
        )

    def root(self) -> bytes:
        return hashed("veil/state", self.encoded())


@dataclass
class Genesis:
    flat_fee: int
    operator_key: bytes
    receipt_key: bytes
    sealing_key: bytes
    tokens: list[tuple[str, int]]
    aged_seed: bytes
    aged_count: int
    block_time_ms: int
    admin_key: bytes
    bond: int
    operator_funds: int
    exit_delay: int

    def encoded(self, state: State) -> bytes:
        tokens = [byte_list(symbol.encode()) + uint(places, 8) for symbol, places in self.tokens]
        return b"".join(
            [
                uint(self.flat_fee, 32),
                self.operator_key + self.receipt_key + self.sealing_key,
                item_list(tokens),
                self.aged_seed + uint(self.aged_count, 64),
                state.encoded(),
                uint(self.block_time_ms, 32),
                self.admin_key,
                uint(self.bond, 64),
                uint(self.operator_funds, 64),
                uint(self.exit_delay, 32),
            ]
        )
