"""A dishonest exchange, which speaks straight to the sequencers."""

import grpc

from trading import *

LEAD = "/veil.v1.orders.Orders/Lead"
CLAIM, PARCEL, PULSE = b"\0", b"\1", b"\2"
JUDGED = b"\5"


def opening(message):
    """The command that passes a trader's `Open` on."""
    return b"\0" + message[len(OPEN) :]


def match(maker, taker, maker_gives, taker_gives):
    """The command that trades the orders of two `Open`s."""
    row = lambda message: hashed("veil/row", order_of(message))[:16]
    fill = row(maker) + uint(maker_gives, 64) + uint(taker_gives, 64)
    return b"\2" + row(taker) + uint(1, 32) + fill


class FalseExchange:
    """It takes the place of the cluster's lone exchange, and leads a term under its certificate."""

    def __init__(self, c):
        (node,), member = c.nodes("exchange"), os.urandom(8)
        c.kill(node)
        self.id, self.outgoing, self.sent = exchange_id(node), queue.Queue(), 0
        self.outgoing.put(CLAIM + self.id + member)
        lead = channel(c, c.leader("sequencer"), node).stream_stream(LEAD)
        self.replies = lead(self.messages(), timeout=120)
        # The event `Claimed` has the term, and then the member.
        self.term = self.hear(member).split(member)[0][-16:]

    def messages(self):
        while True:
            try:
                yield encode([(1, self.outgoing.get(timeout=0.05))])
            except queue.Empty:
                yield encode([(1, PULSE)])

    def hear(self, part):
        try:
            return next(reply for reply in self.replies if part in reply)
        except grpc.RpcError as error:
            raise Broken(f"the sequencers ended the stream: {error.details()}") from error

    def log(self, *commands):
        """Returns once the log has judged them."""
        parcel = uint(self.sent, 64) + uint(len(commands), 32) + b"".join(commands)
        self.outgoing.put(PARCEL + self.id + self.term + parcel)
        self.sent += len(commands)
        self.hear(JUDGED + self.term + uint(self.sent, 64))
