"""A relay to the exchange that swaps the ids of two orders."""

from contextlib import suppress
from types import SimpleNamespace

from nacl.signing import SigningKey

from books import *
from wire import channel, decode, encode, serve

CHAIN = lambda c: dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
STATUS = "/veil.v1.gateway.Gateway/Status"
del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader

TRADE = "/veil.v1.exchange.Exchange/Trade"


class Swapping:
    """A wallet reaches it with `bare(wallet, ..., **nodes)`."""

    def __init__(self, c):
        exchange, waiting = c.nodes("exchange")[0], threading.Event()
        real = channel(c, exchange).stream_stream(TRADE)(iter(waiting.wait, True))
        group = [it for it in decode(dict(decode(next(real)))[4]) if it[0] != 2]
        waiting.set()
        key, ids = SigningKey(os.urandom(32)), []

        def swapped(data):
            return (
                ids[1].join(it.replace(ids[1], ids[0]) for it in data.split(ids[0]))
                if ids
                else data
            )

        def trade(method, requests, context):
            book = Trader(Node(c.dir, exchange), CHAIN(c), key)

            def pass_on():
                with suppress(Exception):
                    for message in requests:
                        book.outgoing.put(
                            swapped(encode([it for it in decode(message) if it[0] == 2]))
                        )
                book.close()

            threading.Thread(target=pass_on, daemon=True).start()
            yield encode([(1, os.urandom(32)), (4, encode(group))])
            with suppress(Exception):
                yield from map(swapped, book.replies)

        self.ids, (self.server, url) = ids, serve(c, exchange, trade)
        self.nodes = {
            "ledger": c.nodes("ledger"),
            "gateway": c.nodes("gateway"),
            "exchange": [{"url": url}],
        }

    def wallet(self, wallet):
        """Stands for `wallet` in the functions of `patient`."""
        return SimpleNamespace(attempt=lambda *args: bare(wallet, *args, must=False, **self.nodes))

    def swap(self, *ids):
        self.ids += [int(it, 16).to_bytes(8, "little") for it in ids]
