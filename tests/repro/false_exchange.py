"""A stand-in for an exchange, which keeps the orders that it is sent and tells of no fill."""

from lib import *
from wire import channel, decode, encode, serve

del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader

STATUS = "/veil.v1.gateway.Gateway/Status"
TRADE = "/veil.v1.exchange.Exchange/Trade"
TERMS_BYTES = 4 + 1 + 8 + 16 + 1 + 4
CANCELLED = b"\1\2"


def number(value, bits):
    return value.to_bytes(bits // 8, "little")


class FalseExchange:
    """It has the certificate of the cluster's lone exchange, and `wallet` calls it from now on."""

    def __init__(self, c, wallet):
        self.cluster, (self.real,), waiting = c, c.nodes("exchange"), threading.Event()
        real = channel(c, self.real).stream_stream(TRADE)(iter(waiting.wait, True))
        self.group = [it for it in decode(dict(decode(next(real)))[4]) if it[0] != 2]
        waiting.set()
        self.signed, self.reports = [], []
        self.server, url = serve(c, self.real, self.trade)
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        target = ["--ledger", urls("ledger"), "--gateway", urls("gateway"), "--exchange", url]
        wallet.line = lambda args: ["wallet", *map(str, args), "--wallet", str(wallet.dir), *target]

    def pass_on(self):
        """Places the first order on the real exchange, under another trader's key."""
        c = self.cluster
        chain = dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
        return Trader(Node(c.dir, self.real), chain).ask([b"\0" + self.signed[0]])

    def take(self, placement):
        self.signed.append(placement)
        self.reports.append(placement[:8] + placement[9 : 9 + TERMS_BYTES] + bytes(20) + b"\0\0")
        return self.reports[-1]

    def answer(self, request):
        match request[0]:
            case 1:
                self.reports[0] = self.reports[0][: 8 + TERMS_BYTES + 21] + CANCELLED
                return b"\0" + self.reports[0]
            case 6:  # Its conditions have a lifetime.
                return b"\0" + self.take(request[1:-12])
            case 14:  # One placement, with a lifetime and a price to show.
                return b"\7" + number(1, 32) + b"\1\1" + self.take(request[6:-28])
            case 2 | 8:
                return b"\0" + self.reports[0]
            case 3:
                listed = [it for it in self.reports if it.endswith(CANCELLED) == bool(request[1])]
                return b"\1" + number(len(listed), 32) + b"".join(listed)
            case 18:
                return b"\x09" + request[1:5] + bytes([8, 6, 0]) + number(1, 64) + b"\0\0"
        return {
            4: b"\2" + bytes(4),
            5: b"\3\0\0",
            17: b"\1" + bytes(4),
            19: b"\x0a" + bytes(4),
        }[request[0]]

    def trade(self, method, requests, context):
        yield encode([(1, os.urandom(32)), (4, encode(self.group))])
        for message in requests:
            asked = [dict(decode(it)) for field, it in decode(message) if field == 2]
            answers = [
                [(1, it.get(1, 0)), (2, it[2][:1] + b"\1" + self.answer(it[2][1:]))] for it in asked
            ]
            yield encode([(5, 0), *((3, encode(it)) for it in answers)])
