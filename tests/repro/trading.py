"""The traders' stream of an exchange, as docs/spec/wire.md has it."""

import queue

from mnemonic import Mnemonic
from nacl.signing import SigningKey

from books import *
from wire import channel, decode, encode

sys.path.append(os.environ["VEIL_SOURCE"] + "/tests/vectors")
from encoding import byte_list, hashed, tagged, uint

TRADE = "/veil.v1.trading.Trading/Trade"
# Each message starts with its version and its variant.
OPEN, REQUEST, SET = b"\1\0", b"\1\1", b"\1\2"
CLOCK, ANSWER, FILL = b"\1\1", b"\1\2", b"\1\3"


def trader_key(phrase, chain):
    seed = hashed("veil/seed", byte_list(bytes(Mnemonic("english").to_entropy(phrase))))
    return SigningKey(hashed("veil/desk/trader", seed, chain))


def exchange_id(node):
    """That of the exchange whose first member is `node`."""
    return uint(int(node["name"].rsplit("-", 1)[1]), 32)


def order_of(message):
    """The trader's key and the order's id, with which an `Open` starts."""
    return message[len(OPEN) :][: 32 + 8]


def each(message, field):
    return [value for number, value in decode(message) if number == field]


class Stream:
    """One trader's stream to `node`."""

    def __init__(self, c, node, chain, key):
        self.outgoing = queue.Queue()
        self.replies = channel(c, node).stream_stream(TRADE)(iter(self.outgoing.get, None))
        self.outgoing.put(encode([(3, 1)]))
        self.greeting = next(self.replies)
        (challenge,) = each(self.greeting, 1)
        signed = key.sign(
            tagged("veil/trading/sign-in", chain, exchange_id(node), b"\0", challenge)
        )
        self.outgoing.put(
            encode([(1, encode([(1, bytes(key.verify_key)), (2, signed.signature)]))])
        )

    def send(self, *messages):
        self.outgoing.put(encode([(2, encode([(2, message)])) for message in messages]))

    def close(self):
        self.outgoing.put(None)
