"""Tickets, a trader's messages and the log's answers, as docs/spec/wire.md defines them."""

from dataclasses import dataclass

from blake3 import blake3
from nacl.signing import SigningKey

from encoding import byte_list, elements_from, hashed, item_list, packed, tagged, uint
from poseidon2 import Elements
from protocol import VERSION, Note, Owner, Terms
from standing import MOST, Story

NONE = b"\x00"
BUY, SELL = 0, 1
IMMEDIATE, POST_ONLY = 1, 2
TRADER, RECEIPT_KEY = SigningKey(bytes([1] * 32)), SigningKey(bytes([3] * 32))
KEY = bytes(TRADER.verify_key)
EXCHANGE, ERA, NOW, HEIGHT = 3, 77, 1_800_000_000_000_000, 800
TERM = uint(NOW - 5, 64) + uint(ERA, 64)
MOMENT = uint(ERA, 64) + uint(NOW, 64) + uint(HEIGHT, 32)


def some(value: bytes) -> bytes:
    return b"\x01" + value


def variant(number: int, *fields: bytes) -> bytes:
    return uint(number, 8) + b"".join(fields)


def rate(quote: int, base: int) -> bytes:
    return uint(quote, 64) + uint(base, 64)


def assets(first: int, second: int) -> bytes:
    """A market, or with the lesser asset first a pair."""
    return uint(first, 16) + uint(second, 16)


@dataclass
class LimitOrder:
    base: int
    quote: int
    side: int
    size: int
    price: tuple[int, int]
    kind: int
    expiry: int

    def encoded(self) -> bytes:
        amounts = uint(self.side, 8) + uint(self.size, 64) + rate(*self.price)
        return assets(self.base, self.quote) + amounts + uint(self.kind, 8) + uint(self.expiry, 32)


@dataclass
class Ticket:
    id: int
    note: Note
    order: LimitOrder
    is_quote: bool = False
    is_fill_or_kill: bool = False
    stop: bytes = NONE
    guard: bytes = NONE
    replaces: bytes = NONE
    max_fee: int = 0
    fee_budget: int = 0

    def encoded(self) -> bytes:
        attempt, request_tag, may_self_trade = 2, 0xABCD_1234, False
        names = KEY + uint(self.id, 64) + uint(EXCHANGE, 32) + self.note.keys.key
        names += uint(attempt, 32) + uint(request_tag, 32)
        options = bytes([self.is_quote, self.is_fill_or_kill, may_self_trade])
        options += self.stop + self.guard + self.replaces
        fees = uint(self.max_fee, 32) + uint(self.fee_budget, 64)
        times = b"".join(uint(time, 64) for time in (ERA, NOW, NOW + 10**7, NOW + 10**9))
        return names + self.order.encoded() + options + fees + times

    def hash(self, chain: bytes) -> Elements:
        return elements_from(blake3(tagged("veil/ticket", chain, self.encoded())).digest(5 * 8))

    def terms(self, give_slot: int, get_slot: int) -> Terms:
        order = self.order
        worth, lot = order.size * order.price[0], order.price[1]
        bought, sold = (order.base, order.size), (order.quote, -(-worth // lot))
        if order.side == SELL:
            bought, sold = (order.quote, worth // lot), (order.base, order.size)
        kept_for_fees = self.fee_budget if sold[0] == 0 else 0
        return Terms(
            give_slot=give_slot,
            give_asset=sold[0],
            get_slot=get_slot,
            get_asset=bought[0],
            price_give=sold[1],
            price_get=bought[1],
            least_get=1,
            floor=self.note.slots[give_slot][1] - sold[1] - kept_for_fees,
            ceiling=self.note.slots[get_slot][1] + bought[1] if order.side == BUY else MOST,
            max_fee=self.max_fee,
            expiry=order.expiry,
        )

    def open(self, owner: Owner, give_slot: int, get_slot: int) -> bytes:
        terms, last_step = self.terms(give_slot, get_slot), 64
        story = Story(owner, self.note)
        signed = story.stand(terms, b"the tag", last_step, self.hash(owner.chain), [])["signed"]
        assert isinstance(signed, bytes)
        return self.encoded() + signed + self.note.balances() + NONE


def request(ask: bytes) -> bytes:
    return KEY + uint(ERA, 64) + uint(NOW, 64) + uint(9, 64) + ask


def signed_request(chain: bytes, ask: bytes) -> bytes:
    return request(ask) + TRADER.sign(tagged("veil/order-request", chain, request(ask))).signature


def gateway_request(chain: bytes, ask: bytes) -> bytes:
    gateways_pass = TRADER.sign(tagged("veil/order-request-pass", chain, request(ask)))
    return signed_request(chain, ask) + gateways_pass.signature


def signed_answers(chain: bytes, answers: list[bytes]) -> list[bytes]:
    """Those of one entry. Only the sequencers can work out a real salt."""
    salts = [bytes([index] * 16) for index in range(len(answers))]
    level = [hashed("veil/order-answer", *leaf) for leaf in zip(salts, answers, strict=True)]
    paths: list[list[bytes]] = [[] for _ in answers]
    while len(level) > 1:
        level += [bytes(32)] * (len(level) % 2)
        for index, path in enumerate(paths):
            path.append(level[(index >> len(path)) ^ 1])
        pairs = zip(level[::2], level[1::2], strict=True)
        level = [hashed("veil/order-answers-node", *pair) for pair in pairs]
    signature = RECEIPT_KEY.sign(tagged("veil/order-answers", chain, MOMENT, level[0])).signature
    return [
        answer
        + uint(index, 32)
        + salts[index]
        + item_list(paths[index])
        + MOMENT
        + level[0]
        + signature
        for index, answer in enumerate(answers)
    ]


def answers(chain: bytes, ticket: Ticket) -> list[bytes]:
    order, ticket_hash = KEY + uint(ticket.id, 64), packed(ticket.hash(chain))
    progress = uint(4, 32) + packed(ticket.note.commitment()) + uint(3, 32)
    progress += uint(30, 64) + uint(70, 64) + uint(0, 64)
    row = ticket.encoded() + ticket_hash + b"the salt" + uint(64, 32) + progress
    row += uint(NOW + 1, 64) + uint(12, 64) + bytes([True, False])
    times = some(uint(NOW + 1, 64)) + some(uint(0xABCD_1234, 32)) + uint(NOW + 2, 64)
    swept = variant(1, some(assets(35, 36)), uint(NOW + 2, 64), uint(1, 32))
    return [
        variant(0, row),
        variant(1, order, variant(1), times, some(row)),
        variant(2, order),
        variant(3, order, ticket_hash, variant(3)),
        variant(4, order),
        variant(5, KEY, uint(9, 64), swept),
    ]


def listing(chain: bytes) -> bytes:
    """Exchanges 0 and 3 share the markets, and one market has rules and a chosen home."""
    ids = [uint(number, 32) for number in (0, 3)]
    members = [
        byte_list(b"exchange-%d" % n) + byte_list(b"example.com:%d" % (7000 + n)) for n in (0, 3)
    ]
    exchanges = [id + item_list([member]) for id, member in zip(ids, members, strict=True)]
    directory = (
        uint(2, 64) + item_list(exchanges) + item_list(ids) + item_list([assets(0, 1) + ids[1]])
    )
    rules = assets(1, 0) + bytes([8, 6]) + some(rate(7, 3)) + uint(10, 64) + NONE + bytes([True])
    content = MOMENT + directory + item_list([rules]) + bytes([9] * 32)
    return content + RECEIPT_KEY.sign(tagged("veil/market-listing", chain, content)).signature


def home(base: int) -> int:
    """That of a market against the fee token, if the operator has chosen none."""
    return max((0, 3), key=lambda id: hashed("veil/market-home", assets(0, base), uint(id, 32)))


def vectors(chain: bytes) -> dict[str, object]:
    owner, origin = Owner(bytes(range(32, 64)), chain, True), bytes(range(28))
    note = Note(
        owner.deposit_keys(origin), origin, [(0, 5_000), (0, 0), (36, 2_000_000), *[(0, 0)] * 5]
    )
    one, two, guard = uint(1, 64), uint(2, 64), uint(6, 64)
    sale = LimitOrder(36, 35, SELL, 1_000_000, (7, 3), POST_ONLY, 900)
    purchase = LimitOrder(36, 0, BUY, 30, (5, 2), IMMEDIATE, 901)
    quote = Ticket(1, note, sale, is_quote=True, guard=some(guard))
    stop = Ticket(
        2,
        note,
        purchase,
        is_fill_or_kill=True,
        stop=some(rate(9, 4)),
        replaces=some(one),
        max_fee=16,
        fee_budget=1024,
    )
    asks = [
        variant(0, item_list([one, two])),
        variant(1, some(assets(35, 36))),
        variant(2, uint(7, 64), some(uint(NOW + 10**6, 64))),
        variant(3, item_list([one])),
        variant(4, two),
    ]
    until = uint(NOW + 10**6, 64)
    messages = [
        variant(0, quote.open(owner, 2, 1)),
        variant(0, stop.open(owner, 0, 2)),
        variant(1, signed_request(chain, asks[0])),
        variant(2, one, TERM, uint(4, 64), rate(8, 3), uint(500, 64), until),
        variant(3, guard, TERM, until),
    ]
    challenge = tagged("veil/trading/sign-in", chain, uint(EXCHANGE, 32), b"\x01", bytes([2] * 32))
    return {
        "sign_in": TRADER.sign(challenge).signature,
        "messages": [VERSION + message for message in messages],
        "gateway_requests": [gateway_request(chain, ask) for ask in asks],
        "answers": signed_answers(chain, answers(chain, quote)),
        "listing": listing(chain),
        "homes": [home(base) for base in range(2, 10)],
    }
