"""Stand-ins for an exchange, which pass a wallet's stream on to the real one and can lie on the way."""

import itertools
from contextlib import suppress

import grpc

from trading import *
from wire import serve


class Relay:
    """It has the certificate of `node`, which is a whole exchange, and by default the home of ETH/USDC.

    A sign-in is bound to its connection, so this signs in anew, with the key that the wallet's phrase gives.
    """

    # Unless this is 0, it says that the exchange is overloaded.
    spacing_nanos = 0

    def __init__(self, c, node=None):
        self.cluster, self.node, self.chain = c, node or c.exchanges()[0], chain_id(c)
        self.traders, self.stamp = [], None
        self.server, self.url = serve(c, self.node, self.relay)
        self.flags = ("--exchange", self.url)
        c.servers.append(self.server)

    def up(self, message):
        """What the exchange gets in place of a wallet's message."""
        return [message]

    def down(self, message):
        """What the wallet gets in place of the exchange's message."""
        return [message]

    def greet(self):
        """What a wallet is told unasked when it signs in."""
        return []

    def stream_of(self, trader):
        keys = (trader_key(phrase, self.chain) for phrase in self.cluster.phrases)
        key = next(key for key in keys if bytes(key.verify_key) == trader)
        return Stream(self.cluster, self.node, self.chain, key)

    def relay(self, method, requests, context):
        with suppress(grpc.RpcError, StopIteration):
            first = next(requests)
            requests = itertools.chain([first], requests)
            if sign_ins := each(first, 1):
                self.traders += each(sign_ins[0], 1)
                yield from self.converse(self.stream_of(*each(sign_ins[0], 1)), requests)
            else:
                yield from channel(self.cluster, self.node).stream_stream(method)(requests)

    def converse(self, stream, requests):
        def bodies(message, field):
            return [body for item in each(message, field) for body in each(item, 2)]

        def items(messages):
            return encode([(3, encode([(2, message)])) for message in messages])

        def pass_on():
            with suppress(grpc.RpcError):
                for request in requests:
                    stream.send(*(sent for body in bodies(request, 2) for sent in self.up(body)))
            stream.close()

        threading.Thread(target=pass_on, daemon=True).start()
        for reply in itertools.chain([stream.greeting], stream.replies):
            for news in each(reply, 2):
                if news.startswith(CLOCK):
                    self.stamp = news[len(CLOCK) :]
            told = self.greet() if reply is stream.greeting else []
            told += [sent for body in bodies(reply, 3) for sent in self.down(body)]
            fields = [field for field in decode(reply) if field[0] != 3]
            spacing = [(6, self.spacing_nanos)] if self.spacing_nanos else []
            yield encode(fields + spacing) + items(told)


class Rewriting(Relay):
    """Once `change` is set, it changes all that the exchange says, and repeats what that has said before."""

    def __init__(self, c):
        self.said, self.change = [], None
        super().__init__(c)

    def down(self, message):
        self.said.append(message)
        return [self.change(message) if self.change else message]

    def greet(self):
        return [self.change(message) for message in self.said if self.change]

    def swap(self, one, other):
        """Has these two strings of bytes change places."""
        if not any(one in message for message in self.said):
            raise Broken("the exchange has said nothing that could be changed")
        self.change = lambda data: other.join(part.replace(other, one) for part in data.split(one))

    def swap_ids(self, *ids):
        self.swap(*(uint(int(id, 16), 64) for id in ids))


class Forging(Relay):
    """It hides every fill, and says that the order has ended untraded for `cause`."""

    UNMATCHED, OUT_OF_STEPS, OUT_OF_FEES = 9, 8, 15

    def __init__(self, c, cause):
        self.cause, self.hidden = cause, []
        super().__init__(c)

    def forged(self, order):
        """Two `SignedAnswer`s: one is under a true stamp's wrong root, and one under an unsigned root."""
        moment, signature = self.stamp[:20], self.stamp[52:]
        now, salt = moment[8:16], bytes(16)
        answer = b"\1" + order + bytes([self.cause]) + b"\1" + now + b"\0" + now + b"\0"
        stamps = self.stamp, moment + hashed("veil/order-answer", salt, answer) + signature
        return [answer + uint(0, 32) + salt + uint(0, 32) + stamp for stamp in stamps]

    def down(self, message):
        if message.startswith(FILL):
            self.hidden.append(order_of(message))
            return [ANSWER + answer for answer in self.forged(self.hidden[-1])]
        return [] if any(order[32:] in message for order in self.hidden) else [message]
