"""An operator settles one swap whose second leg spends the first leg's successor, and the owner's phrase no longer finds the funds."""

import struct

import grpc
from nacl.signing import SigningKey

from lib import *
from wire import channel, decode, encode, serve

sys.path.append(os.environ["VEIL_SOURCE"] + "/tests/vectors")
from encoding import hashed, item_list, packed, tagged, uint
from poseidon2 import compress
from protocol import Fill, Terms, limbs, narrowed
from standing import ADDITION, Line, commitment, fill_pad, nullifier

CONTROL = "control" in sys.argv
FOLLOW = "/veil.v1.building.Feed/Follow"


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        return self.data[self.at - count : self.at]

    def numbers(self, layout):
        return list(struct.unpack("<" + layout, self.take(struct.calcsize("<" + layout))))

    def has_addition(self):
        return self.data.startswith(ADDITION, self.at) and self.take(len(ADDITION))


class Leg:
    """A short leg in a sealed batch: the order that a wallet signed, and its note's balances."""

    def __init__(self, reader):
        start, self.key = reader.at, reader.take(32)
        self.step, self.posted_key = 0, self.key
        if reader.has_addition():
            *trail, self.step = reader.numbers("6I")
            self.posted_key = Line(self.key, trail).posted_key(self.step)
            reader.take(28)  # The run and the secret.
        else:
            reader.take(48)  # The secret and the origin.
        self.from_empty, *terms = reader.numbers("BBHBH5QiI")
        self.terms, self.names = Terms(*terms), reader.take(28 * reader.numbers("B")[0])
        self.stands = reader.has_addition()
        if self.stands:
            reader.take(60)  # The first note's id and salt, and the ticket's hash.
        self.next = reader.numbers("8I")
        if reader.has_addition():
            reader.take(32)  # The pin.
        self.pad, self.salt = reader.numbers("7I"), reader.take(8)
        reader.take(108)
        self.slots = [tuple(reader.numbers("HQ")) for _ in range(8)]
        self.bytes = reader.data[start : reader.at]

    def line(self):
        return Line(self.key, self.next[:5])

    def posted(self, fill):
        if self.stands:
            lock = self.line().lock(self.step + 1)
            secret = compress([*self.pad, 1, *lock])[:5]
            successor = compress([*lock, *secret, *self.next[5:7], 2**28])
            pad = fill_pad(compress([*self.pad, 0, *lock]))
        else:
            successor = compress(self.next + limbs(nullifier(self.posted_key)))
            pad = self.pad
        made = commitment(successor, fill.applied(self.terms, self.slots))
        ciphertext = narrowed(fill.encrypted(self.terms, pad))
        return self.posted_key + self.salt + packed(made + ciphertext)


class Swap:
    def __init__(self, legs, first, fee):
        self.legs, self.fills = legs, [first, Fill(first.get, first.give, fee - first.fee)]

    def encoded(self):
        return b"\0" + self.legs[0].bytes + self.legs[1].bytes + self.fills[0].encoded()

    def posted(self):
        return b"\0" + b"".join(
            leg.posted(fill) for leg, fill in zip(self.legs, self.fills, strict=False)
        )


class Sealed:
    def __init__(self, data):
        reader = Reader(data)
        _, self.number, self.height = reader.numbers("BQI")
        reader.take(32)
        start, self.chain, (self.fee,) = reader.at, reader.take(32), reader.numbers("i")
        reader.take(33)
        self.first_position, _, self.entries = reader.numbers("QQI")
        for _ in range(self.entries):
            reader.take(173)  # A deposit.
        self.middle = data[start : reader.at]
        self.inputs = reader.numbers("%dQ" % reader.numbers("I")[0])
        self.swaps = []
        for _ in range(reader.numbers("I")[0]):
            reader.take(1)
            self.swaps.append(
                Swap([Leg(reader), Leg(reader)], Fill(*reader.numbers("QQi")), self.fee)
            )

    def piece(self, swaps, inputs, receipt_key):
        """This batch with other actions, endorsed by the operator's own receipt key."""
        contents = hashed(
            "veil/outline", uint(self.entries, 32), item_list([swap.posted() for swap in swaps])
        )
        outline = uint(self.number, 64) + uint(self.height, 32) + contents
        body = (
            b"\1"
            + outline
            + self.middle
            + item_list([uint(n, 64) for n in inputs])
            + item_list([s.encoded() for s in swaps])
        )
        sealed = hashed("veil/sealed-batch", self.chain, uint(len(body), 32), body)
        signed = (
            tagged("veil/endorsement", self.chain, outline),
            tagged("veil/sealed-batch", sealed),
        )
        return encode([(1, body), (2, b"".join(receipt_key.sign(it).signature for it in signed))])


def paired(batches, receipt_key):
    """Finds a sale, and a purchase on the sale's successor. Returns the sale's batch with the two as one swap."""
    legs = [(b, i, side) for b in batches for i, swap in enumerate(b.swaps) for side in (0, 1)]
    for batch, index, side in legs:
        sale, fill = batch.swaps[index].legs[side], batch.swaps[index].fills[side]
        for purchase in (b.swaps[i].legs[s] for b, i, s in legs):
            if (
                sale.stands
                and purchase.stands
                and purchase.posted_key == sale.line().posted_key(sale.step + 1)
                and (sale.terms.give_asset, purchase.terms.get_asset) == (2, 2)
            ):
                earlier = batch.swaps[:index]
                spent = sum(not leg.from_empty for swap in earlier for leg in swap.legs)
                inputs = batch.inputs[:spent] + [
                    batch.inputs[spent + side],
                    batch.first_position + 2 * index,
                ]
                return batch, batch.piece(
                    earlier + [Swap([sale, purchase], fill, batch.fee)], inputs, receipt_key
                )


class Operator:
    """Stands between the operator's sequencer and its builder, with their own keys."""

    def __init__(self, c):
        sequencer, builder = c.nodes("sequencer")[0], c.nodes("builder")[0]
        self.upstream = channel(c, sequencer, builder)
        self.key = SigningKey(bytes.fromhex((c.dir / "keys/receipt.key").read_text().split()[0]))
        self.hold_from, self.held, self.changed = None, {}, None
        self.server, url = serve(c, sequencer, self.handle)
        config = c.dir / builder["name"] / "node.toml"
        config.write_text(config.read_text().replace(sequencer["url"], url))
        c.kill(builder)
        c.start(builder)

    def handle(self, method, requests, context):
        if "Directory" in method:
            context.abort(grpc.StatusCode.UNIMPLEMENTED, "")
        replies, whole, pieces = self.upstream.stream_stream(method)(requests), b"", []
        context.add_callback(replies.cancel)
        try:
            for reply in replies:
                if method != FOLLOW:
                    yield reply
                    continue
                fields = dict(decode(reply))
                whole, pieces = whole + fields[1], pieces + [reply]
                if 2 in fields:
                    yield from self.passed_on(whole, pieces)
                    whole, pieces = b"", []
        except grpc.RpcError as error:
            context.abort(error.code(), "")

    def passed_on(self, whole, pieces):
        number = struct.unpack_from("<Q", whole, 1)[0]
        if self.hold_from is None or number < self.hold_from:
            return pieces
        if not self.changed:
            self.held[number] = (Sealed(whole), pieces)
            if not (found := paired([batch for batch, _ in self.held.values()], self.key)):
                return []
            batch, piece = found
            if CONTROL:
                self.changed, self.hold_from = batch.number, None
                return [piece for _, pieces in self.held.values() for piece in pieces]
            self.changed, self.held[batch.number] = batch.number, (batch, [piece])
            return [
                piece
                for n, (_, pieces) in self.held.items()
                if n <= batch.number
                for piece in pieces
            ]
        return self.held[number][1] if number <= self.changed else []


def scenario():
    with cluster(
        "2s", "--sequencers", 1, "--builders", 1, "--exchange-members", 1, "--exit-delay", 25
    ) as c:
        operator = Operator(c)
        c.accepting()
        alice, bob = c.funded(alice="10 ETH 5000 USDC 1 FEE", bob="10 ETH 50000 USDC 1 FEE")
        bob("buy", 1, "ETH/USDC", "--price", 2000)
        bob("sell", 1, "ETH/USDC", "--price", 2001)
        alice("sell", "0.001", "ETH/USDC", "--price", 1990, "--ioc")  # Any move of hers comes now.
        c.settle(alice, bob)
        operator.hold_from = c.status()["batches"]["sealed"]
        alice("sell", "0.5", "ETH/USDC", "--price", 1990, "--ioc")
        alice("buy", "0.5", "ETH/USDC", "--price", 2010, "--ioc")
        until(lambda: operator.changed is not None, "sale and purchase on one note", 90)
        ledgers = ",".join(node["url"] for node in c.nodes("ledger"))
        wanted = c.status()["batches"]["sealed"] if CONTROL else operator.changed + 1
        if not within(60, lambda: c.ledger("status")["final_batches"] >= wanted):
            if CONTROL:
                raise Broken("the honest batches did not settle")
            return "the ledger did not take a swap that spends its own successor"
        c.audit()

        # The operator goes away. Alice has only her phrase and the ledger.
        c.kill(*(node for node in c.status()["nodes"] if node["role"] != "ledger"))
        alone = lambda *args, **options: veil(
            "wallet", *args, "--wallet", c.scratch / "again", "--ledger", ledgers, **options
        )
        alone("restore", stdin=alice.phrase)
        owned = {"ETH": Decimal("9.999"), "USDC": Decimal("5001.5" if CONTROL else "5002")}
        shown = amounts(alone("balance")["balances"])
        check(
            shown == owned,
            f"the restored wallet shows {show(shown)}, where the chain holds {show(owned)} for it",
        )
        try:
            left = alone("exit", "--wait", must=False, timeout=150)
            said = f"exited {left.code} ({left.message[-120:] or left.json})"
        except subprocess.TimeoutExpired:
            said = "had not ended after three exit delays"
        paid = amounts(alone("balance")["ledger_balances"])
        check(paid == owned, f"`exit --wait` {said} and paid {show(paid)} of {show(owned)}")
        operator.server.stop(0)
    return "the phrase found the funds, and the exit paid them"


main(scenario)
