"""An exchange says that an order has used up its links after one fill. The wallet's renewal must not let it sell more than the order's size."""

from books import *
from wire import channel, decode, encode, serve

CHAIN = lambda c: dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
STATUS = "/veil.v1.gateway.Gateway/Status"
del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader

CONTROL = sys.argv[1:] == ["control"]  # The relay changes nothing.
TRADE = "/veil.v1.exchange.Exchange/Trade"
# An answer up to its report's note: the version, two variants, the id, the terms, and what has been traded.
BEFORE_NOTE, OUT_OF_LINKS = 3 + 8 + 34 + 20, b"\0\1\x09"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="10 ETH 5 FEE", buyer="50000 USDC 5 FEE")
        (exchange,), waiting = c.nodes("exchange"), threading.Event()
        real = channel(c, exchange).stream_stream(TRADE)(iter(waiting.wait, True))
        group = [it for it in decode(dict(decode(next(real)))[4]) if it[0] != 2]
        waiting.set()
        book, renewals, first = Trader(Node(c.dir, exchange), CHAIN(c)), [], []

        def passed_on(body):
            book.outgoing.put(encode([(2, encode([(1, 1), (2, body)]))]))
            answers = (it for reply in book.replies for field, it in decode(reply) if field == 3)
            return dict(decode(next(answers)))[2]

        def answer(body):
            if (
                body[1] == 7
            ):  # Renew: an id, a count and a chain. It is kept, and the order is called open again.
                renewals.append(body[14:])
                return first[0]
            true = passed_on(body)
            if body[1] == 6 and not CONTROL:  # PlaceWith.
                first.append(true)
                return true[:BEFORE_NOTE] + OUT_OF_LINKS
            return true

        def trade(method, requests, context):
            yield encode([(1, os.urandom(32)), (4, encode(group))])
            for message in requests:
                asked = [dict(decode(it)) for field, it in decode(message) if field == 2]
                yield encode(
                    [
                        (5, 0),
                        *((3, encode([(1, it.get(1, 0)), (2, answer(it[2]))])) for it in asked),
                    ]
                )

        server, url = serve(c, exchange, trade)
        buyer("buy", 0.1, "ETH/USDC", "--price", 2000)
        nodes = {
            "ledger": c.nodes("ledger"),
            "gateway": c.nodes("gateway"),
            "exchange": [{"url": url}],
        }
        sold = bare(seller, "sell", 1, "ETH/USDC", "--price", 2000, must=False, **nodes)
        server.stop(0)
        print(
            "sell:",
            sold.code,
            sold.json.get("filled"),
            sold.json.get("status"),
            sold.json.get("warnings"),
            sold.message,
        )
        for chain in renewals:
            print(
                "placed:",
                Trader(Node(c.dir, exchange), CHAIN(c)).ask([b"\0" + bytes(8) + b"\0" + chain]),
            )
        buyer("buy", 5, "ETH/USDC", "--price", 2000, "--ioc")
        gone = 10 - seller.held()["ETH"]
        check(gone <= 1, f"one `sell 1 ETH/USDC` sold {gone} ETH")
        return f"it sold {gone} ETH"


main(scenario)
