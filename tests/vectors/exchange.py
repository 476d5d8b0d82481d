"""Orders, requests and answers of an exchange, as docs/spec/wire.md defines them."""

from dataclasses import dataclass

from nacl.signing import SigningKey

from encoding import byte_list, item_list, packed, tagged, uint
from poseidon2 import compress
from protocol import VERSION, Note, Owner, Terms, order_message

NONE = b"\x00"
BUY, SELL = 0, 1


def some(value: bytes) -> bytes:
    return b"\x01" + value


def variant(number: int, *fields: bytes) -> bytes:
    return uint(number, 8) + b"".join(fields)


def rate(quote: int, base: int) -> bytes:
    return uint(quote, 64) + uint(base, 64)


@dataclass
class LimitOrder:
    base: int
    quote: int
    side: int
    size: int
    price: tuple[int, int]
    kind: int
    expiry: int

    def market(self) -> bytes:
        return uint(self.base, 16) + uint(self.quote, 16)

    def encoded(self) -> bytes:
        amounts = uint(self.side, 8) + uint(self.size, 64) + rate(*self.price)
        return self.market() + amounts + uint(self.kind, 8) + uint(self.expiry, 32)

    def terms(self, note: Note, slots: tuple[int, int], link: int, flat_fee: int) -> Terms:
        worth, lot = self.size * self.price[0], self.price[1]
        bought, sold = (self.base, self.size), (self.quote, -(-worth // lot))
        if self.side == SELL:
            bought, sold = (self.quote, worth // lot), (self.base, self.size)
        max_fee = (flat_fee + 1) // 2
        giving, getting = (note.slots[at][1] - (link * max_fee if at == 0 else 0) for at in slots)
        return Terms(
            give_slot=slots[0],
            give_asset=sold[0],
            get_slot=slots[1],
            get_asset=bought[0],
            price_give=sold[1],
            price_get=bought[1],
            least_get=max(1, bought[1] // self.size),
            floor=giving - sold[1],
            ceiling=max(0, getting + bought[1]) if self.side == BUY else 2**64 - 1,
            max_fee=max_fee,
            expiry=self.expiry,
        )


def chain(owner: Owner, note: Note, order: LimitOrder, slots: tuple[int, int], fee: int) -> bytes:
    """Three links. A real client draws the first salt at random."""
    links, spent = [], note
    for index, salt in enumerate([b"salt-one", b"salt-two", b"salt-end"]):
        keys = spent.keys
        following, pad = owner.successor_keys(keys.key, salt), owner.pad(keys.key, salt)
        terms = order.terms(note, slots, index, fee).elements(from_empty=False)
        digest = compress(spent.id() + following.lock + [0] * 8 + terms + pad)[:5]
        signature = keys.sign(order_message(owner.chain, salt, digest, None))
        links.append(keys.key + packed(keys.secret + pad) + salt + signature)
        spent = Note(following, keys.nullifier, [])
    start = order.encoded() + note.origin + note.balances() + bytes(slots)
    return start + item_list(links) + packed(spent.keys.lock)


def vectors(owner: Owner, note: Note, flat_fee: int, fill: bytes) -> dict[str, object]:
    """`note` holds fee tokens, and asset 36 in slot 2. `fill` is a receipt and a posted leg."""
    sale = LimitOrder(36, 35, SELL, 1_000_000, (7, 3), 2, 900)
    purchase = LimitOrder(36, 0, BUY, 30, (5, 2), 0, 901)
    selling = chain(owner, note, sale, (2, 1), flat_fee)
    buying = chain(owner, note, purchase, (0, 2), flat_fee)
    one, two, market = uint(1, 64), uint(2, 64), sale.market()
    conditions = some(uint(60_000, 64)) + some(uint(3, 32)) + some(rate(5, 2)) + b"\x01"
    repricing = one + uint(4, 64) + rate(8, 3)
    changes = [variant(0, two, NONE, buying, conditions), variant(1, repricing), variant(2, one)]
    lease = uint(9, 64)
    requests = [
        variant(0, one, NONE, selling),
        variant(1, one),
        variant(2, one),
        variant(3, b"\x01", two),
        variant(4, one, uint(3, 32)),
        variant(5, market),
        variant(6, two, some(one), buying, conditions),
        variant(7, one, uint(3, 32), selling),
        variant(8, one),
        variant(9, some(market)),
        variant(10, some(uint(60_000, 64))),
        variant(11, NONE),
        variant(12, market),
        variant(13, repricing),
        variant(14, item_list(changes)),
        variant(15, variant(0, lease)),
        variant(15, variant(1, lease, uint(5000, 64))),
        variant(15, variant(2)),
        variant(15, variant(3, lease, item_list([one, two]))),
        variant(16, uint(7, 64), some(uint(60_000, 64))),
        variant(17, two),
        variant(18, market),
        variant(19, one, uint(3, 32)),
    ]
    progress = uint(3, 32) + uint(5, 64) + uint(6, 64) + some(note.keys.nullifier)
    report = one + sale.encoded() + progress + some(variant(2))
    filled = one + uint(3, 32) + uint(5, 64) + uint(6, 64) + uint(12, 32) + fill
    prices = NONE + some(rate(7, 3))
    results = [variant(1, some(report)), variant(1, NONE), variant(0, variant(15))]
    replies = [
        variant(0, report),
        variant(1, item_list([report])),
        variant(2, item_list([filled])),
        variant(3, prices),
        variant(4, item_list([one, two])),
        variant(5, item_list([market + prices])),
        variant(6),
        variant(7, item_list(results)),
        variant(8, lease, uint(1000, 64)),
        variant(
            9, market, bytes([8, 6]), some(rate(7, 3)), uint(1, 64), some(uint(5, 64)), b"\x00"
        ),
        variant(10, item_list([uint(1000, 64)])),
    ]
    rejected = variant(0, variant(0, byte_list(b"why")))
    events = [variant(0, filled), variant(1, report), variant(2, market, prices)]
    trader, challenge = SigningKey(bytes([1] * 32)), bytes([2] * 32)
    return {
        "sign_in": trader.sign(tagged("veil/sign-in", owner.chain, challenge)).signature,
        "chains": [selling, buying],
        "requests": [VERSION + request for request in requests],
        "answers": [VERSION + variant(1, reply) for reply in replies] + [VERSION + rejected],
        "events": [VERSION + event for event in events],
    }
