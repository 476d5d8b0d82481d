"""Lines and standing orders, as docs/spec/standing-orders.md and rules R4 to R6 define them."""

from dataclasses import asdict, dataclass

import protocol
import schnorr
from encoding import elements_from, hashed, item_list, number, packed, stream, tagged, uint
from poseidon2 import Elements, P, compress
from protocol import Fill, Note, Owner, Slot, Terms, amount, limbs

Json = dict[str, object]

ADDITION = b"\xff" * 4
ANYONE = bytes(28)
MOST = 2**64 - 1


def masked(data: bytes, mask: bytes) -> bytes:
    return bytes(a ^ b for a, b in zip(data, mask, strict=True))


def nullifier(posted_key: bytes) -> bytes:
    return hashed("veil/nullifier", posted_key)[:28]


def balances(slots: list[Slot]) -> bytes:
    return b"".join(uint(asset, 16) + uint(held, 64) for asset, held in slots)


def commitment(note_id: Elements, slots: list[Slot]) -> Elements:
    return compress(note_id + [x for asset, held in slots for x in amount(held, asset)])


def fill_pad(x: Elements) -> Elements:
    """Rule O5."""
    bits = [x[7] >> bit & 1 for bit in range(14)]
    pad = [word % 2 ** min(width, 24) for word, width in zip(x[:7], protocol.WIDTHS, strict=True)]
    for i in [0, 1, 3, 4, 5, 6]:
        pad[i] += sum(bits.pop(0) << place for place in range(24, protocol.WIDTHS[i]))
    assert not bits
    return pad


@dataclass
class Line:
    key: bytes
    trail: Elements

    def lock(self, step: int) -> Elements:
        name = [number(self.key[start : start + 4]) for start in range(0, 20, 4)]
        return compress([*self.trail, 0, 0, 0, *name, 2, step, 0])

    def posted_key(self, step: int) -> bytes:
        return packed(self.lock(step)[:5]) + b"veil/schnorr"


@dataclass
class Spendable:
    """What an order needs of a note, plain or of a line."""

    step: int
    posted_key: bytes
    id: Elements
    head: bytes
    slots: list[Slot]

    def describe(self) -> Json:
        return {
            "note": self.head + balances(self.slots),
            "posted_key": self.posted_key,
            "nullifier": nullifier(self.posted_key),
            "id": packed(self.id),
            "commitment": packed(commitment(self.id, self.slots)),
        }


def plain(note: Note) -> Spendable:
    return Spendable(0, note.keys.key, note.id(), note.head(), note.slots)


class Story:
    """One owner's legs, from a deposit along its line and off it again."""

    def __init__(self, owner: Owner, deposit: Note, pins: bool = False) -> None:
        self.pins = pins
        self.owner, self.keys, self.note = owner, deposit.keys, plain(deposit)
        trail = elements_from(self.viewed(5 * 8, "veil/trail", self.keys.key))
        self.line = Line(self.keys.key, trail)

    def viewed(self, length: int, domain: str, *parts: bytes) -> bytes:
        return stream(length, self.owner.view_key, domain, self.owner.chain, *parts)

    def binding(self, terms: Terms, flags: int) -> tuple[Elements, Elements, bytes]:
        """Rule L16: what an order's digest starts from, its terms, and its encoded pin."""
        pin, cells = commitment(self.note.id, self.note.slots), terms.elements(False)
        cells[8] += (flags + 256 * self.pins) * 2**12
        return (pin, cells, ADDITION + packed(pin)) if self.pins else (self.note.id, cells, b"")

    def stand(
        self,
        terms: Terms,
        tag: bytes,
        last_step: int,
        ticket: Elements,
        fills: list[tuple[Fill, int]],
    ) -> Json:
        """Rules O6 and O8. Each fill comes with the clock."""
        first, encoded_terms = self.note, terms.encoded(False, ANYONE)
        variant = self.viewed(1, "veil/variant", first.posted_key, encoded_terms)
        salt = variant + masked(tag, self.viewed(7, "veil/order-tag", first.posted_key, variant))
        direction = uint(terms.give_slot, 8) + uint(terms.get_slot, 8) + uint(terms.get_asset, 16)
        run = elements_from(self.viewed(2 * 8, "veil/run", first.posted_key, salt, direction))
        start, cells, pin = self.binding(terms, 128)
        if pin:
            run = elements_from(self.viewed(2 * 8, "veil/pinned-run", packed(run), packed(start)))
        pad = self.owner.pad(first.posted_key, salt)
        following = [*self.line.trail, *run, last_step]

        digest = compress(start + following + amount(number(salt), 0) + ticket + cells + pad)
        value = tagged("veil/standing-order", self.owner.chain)
        assert isinstance(self.keys.signer, int)
        signature = schnorr.sign(self.keys.signer, schnorr.message(value, digest))

        legs = []
        for fill, clock in fills:
            spent, posted_salt = self.note, salt
            if spent is not first:
                key = hashed("veil/run-salt", packed(pad))
                posted_salt = masked(
                    uint(clock, 64), stream(8, key, "veil/step", uint(spent.step, 32))
                )
            x = self.advance(run, pad, fill.applied(terms, spent.slots))
            leg = spent.head + encoded_terms + ADDITION + packed(first.id) + salt + packed(ticket)
            leg += packed(following) + pin + packed(pad) + posted_salt
            leg += signature + balances(spent.slots)
            ciphertext = fill.encrypted(terms, fill_pad(x))
            legs.append(
                {"clock_ms": clock} | self.filled(spent, leg, fill, posted_salt, ciphertext)
            )
        order = first.head + encoded_terms + packed(following) + pin + packed(pad)
        order += salt + packed(ticket)
        return {"tag": tag, "digest": packed(digest), "signed": order + signature, "legs": legs}

    def advance(self, run: Elements, pad: Elements, slots: list[Slot]) -> Elements:
        """Rule O4. It returns the fill's mask."""
        step = self.note.step + 1
        lock = self.line.lock(step)
        secret = compress([*pad, 1, *lock])[:5]
        head = self.keys.key + ADDITION + packed([*self.line.trail, step, *run, *secret])
        note_id = compress([*lock, *secret, *run, 2**28])
        spent, made = commitment(self.note.id, self.note.slots), commitment(note_id, slots)
        both = [(a + b) % P for a, b in zip(spent, made, strict=True)]
        self.note = Spendable(step, self.line.posted_key(step), note_id, head, slots)
        return compress([*pad, 0, *(both if self.pins else lock)])

    def leave(self, terms: Terms, fill: Fill, salt: bytes) -> Json:
        """Rule O7."""
        spent = self.note
        keys = self.owner.successor_keys(spent.posted_key, salt)
        pad = self.owner.pad(spent.posted_key, salt)
        start, cells, pin = self.binding(terms, 0)
        digest = compress(start + keys.lock + limbs(ANYONE) + cells + pad)
        leg = spent.head + terms.encoded(False, ANYONE) + packed(keys.lock)
        leg += pin + packed(pad) + salt
        leg += self.keys.sign_order(self.owner.chain, salt, digest, None) + balances(spent.slots)
        self.note = plain(Note(keys, nullifier(spent.posted_key), fill.applied(terms, spent.slots)))
        return self.filled(spent, leg, fill, salt, fill.encrypted(terms, pad))

    def filled(
        self, spent: Spendable, leg: bytes, fill: Fill, salt: bytes, ciphertext: Elements
    ) -> Json:
        made = commitment(self.note.id, self.note.slots)
        posted = spent.posted_key + salt + packed(made + protocol.narrowed(ciphertext))
        return {
            "leg": leg,
            "fill": asdict(fill),
            "posted": posted,
            "successor": self.note.describe(),
        }

    def closure(self, payee: bytes) -> Json:
        """Rules R4 to R6, for a line that is closed at step 3."""
        chain, trail = self.owner.chain, packed(self.line.trail)
        line, step = self.keys.key[:20] + trail, uint(3, 32)
        claimed = tagged("veil/line-compensation", chain, trail, step, payee)
        queued_under, void, inserted = (nullifier(self.line.posted_key(j)) for j in (1, 2, 3))
        return {
            "closure": line + self.keys.sign(tagged("veil/close-line", chain, trail)),
            "entry": b"\x02" + line,
            "queued_under": queued_under,
            "void": void,
            "inserted": inserted,
            "compensation": line + step + payee + self.keys.sign(claimed),
        }


def closing_batch(parent_root: bytes) -> bytes:
    """The first batch of a chain, with one closure and no actions."""
    header = uint(0, 64) + parent_root + uint(9, 32) + uint(1, 32)
    return b"\x04" + header + uint(2**31, 32) + item_list([uint(3, 32)]) + item_list([]) + bytes(64)


def vectors(chain: bytes, payee: bytes, parent_root: bytes, pins: bool) -> Json:
    """A sell fills twice, a buy replaces it and fills twice, and a plain order leaves the line."""
    entropy, origin = bytes(range(80, 112)), bytes(range(28))
    owner = Owner(entropy, chain, True)
    slots = [(0, 5_000), *[(0, 0)] * 6, (65_535, MOST)]
    story = Story(owner, Note(owner.deposit_keys(origin), origin, slots), pins)
    deposit, sold, now = story.note.describe(), 0x7EDC_BA98_7654_3210, 1_800_000_000_123
    sell = Terms(7, 65_535, 6, 40, MOST, 1, 1, 2**53 + 1, MOST, 2**25 - 1, 2**26 - 1)
    sales = [(Fill(sold, 2**62 + 5, 24), now), (Fill(sold, 1, -7), now + 1)]
    buy = Terms(6, 40, 7, 65_535, 3, 2, 2, 0, MOST - 1, 0, 1_000)
    purchases = [(Fill(3, 2, 0), now + 2), (Fill(2**61, 2**61, 0), MOST)]
    orders = [
        story.stand(sell, b"the tag", 2**20 - 1, [1, 2, 3, 4, 2**30], sales),
        story.stand(buy, b"another", 4, [5, 6, 7, 8, 9], purchases),
    ]
    return {
        "entropy": entropy,
        "origin": origin,
        "deposit": deposit,
        "orders": orders,
        "leaving": story.leave(buy, Fill(6, 4, 0), b"leave-it"),
        "closing": story.closure(payee) | {"batch": closing_batch(parent_root)},
    }
