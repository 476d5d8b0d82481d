"""Keys, notes, orders, signatures, receipts, states and genesis, as docs/spec/protocol.md defines them."""

from dataclasses import dataclass
from itertools import pairwise

from blake3 import blake3
from nacl.signing import SigningKey

from poseidon2 import Elements, P, add, compress

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
VERSION = b"\x01"

Slot = tuple[int, int]
"""An asset and an amount."""


def uint(value: int, bits: int) -> bytes:
    return value.to_bytes(bits // 8, "little")


def number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def byte_list(data: bytes) -> bytes:
    return uint(len(data), 32) + data


def item_list(items: list[bytes]) -> bytes:
    return uint(len(items), 32) + b"".join(items)


def packed(elements: Elements) -> bytes:
    return b"".join(uint(element, 32) for element in elements)


def tagged(domain: str, *parts: bytes) -> bytes:
    """T"""
    return byte_list(domain.encode()) + b"".join(parts)


def hashed(domain: str, *parts: bytes) -> bytes:
    """H"""
    return blake3(tagged(domain, *parts)).digest()


def stream(length: int, key: bytes, domain: str, *parts: bytes) -> bytes:
    """The first `length` bytes of K."""
    return blake3(tagged(domain, *parts), key=key).digest(length)


def elements_from(data: bytes) -> Elements:
    return [number(data[start : start + 8]) % P for start in range(0, len(data), 8)]


def amount(x: int, extra: int) -> Elements:
    """A"""
    return [x % 2**26, (x >> 26) % 2**26, (x >> 52) + extra * 2**12]


def limbs(data: bytes) -> Elements:
    return [(int.from_bytes(data, "big") >> shift) % 2**28 for shift in range(196, -1, -28)]


def deposit_origin(account: bytes, nonce: int, index: int) -> bytes:
    return hashed("veil/deposit", account, uint(nonce, 64), uint(index, 32))[:28]


class NoteKeys:
    def __init__(self, material: bytes) -> None:
        data = stream(32 + 5 * 8, material, "veil/note-keys")
        self.signer = SigningKey(data[:32])
        self.key = bytes(self.signer.verify_key)
        self.secret = elements_from(data[32:])
        self.nullifier = hashed("veil/nullifier", self.key)[:28]
        self.lock = compress(limbs(self.nullifier) + self.secret + [1, 0, 0])


class Owner:
    def __init__(self, entropy: bytes, chain: bytes) -> None:
        self.seed = hashed("veil/seed", byte_list(entropy))
        self.chain = chain
        self.account = bytes(SigningKey(stream(32, self.seed, "veil/account")).verify_key)

    def deposit_keys(self, origin: bytes) -> NoteKeys:
        return NoteKeys(stream(32, self.seed, "veil/deposit-keys", self.chain, origin))

    def successor_keys(self, key: bytes, salt: bytes) -> NoteKeys:
        return NoteKeys(stream(32, self.seed, "veil/successor-keys", self.chain, key, salt))

    def pad(self, key: bytes, salt: bytes) -> Elements:
        return elements_from(stream(7 * 8, self.seed, "veil/pad", self.chain, key, salt))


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
