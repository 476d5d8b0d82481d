"""An exchange says that a filled quote ran out of links with nothing traded. The daemon must not put back more than is left of it."""

from contextlib import suppress

from books import *
from wire import channel, decode, encode, serve

CHAIN = lambda c: dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
STATUS = "/veil.v1.gateway.Gateway/Status"
del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader

CONTROL = sys.argv[1:] == ["control"]  # The relay changes nothing.
TRADE = "/veil.v1.exchange.Exchange/Trade"
# An `Ended` event up to the amount filled: the version, the variant, the id, the terms and the count of fills.
BEFORE_FILLED, OUT_OF_LINKS = 2 + 8 + 34 + 4, b"\0\1\x09"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        (exchange,), waiting = c.nodes("exchange"), threading.Event()
        real = channel(c, exchange).stream_stream(TRADE)(iter(waiting.wait, True))
        group = [it for it in decode(dict(decode(next(real)))[4]) if it[0] != 2]
        waiting.set()

        def changed(field, value):
            is_ending = field == 2 and value[1] == 1 and not CONTROL
            return field, value[:BEFORE_FILLED] + bytes(16) + OUT_OF_LINKS if is_ending else value

        def trade(method, requests, context):
            book = Trader(Node(c.dir, exchange), CHAIN(c))

            def pass_on():
                with suppress(Exception):
                    for message in requests:
                        book.outgoing.put(encode([it for it in decode(message) if it[0] == 2]))
                book.close()

            threading.Thread(target=pass_on, daemon=True).start()
            yield encode([(1, os.urandom(32)), (4, encode(group))])
            with suppress(Exception):
                for reply in book.replies:
                    yield encode([changed(*it) for it in decode(reply)])

        server, url = serve(c, exchange, trade)
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        target = ["--ledger", urls("ledger"), "--gateway", urls("gateway"), "--exchange", url]
        maker.line = lambda args: ["wallet", *map(str, args), "--wallet", str(maker.dir), *target]
        daemon = Daemon(maker)
        daemon.quote(ask(2000))
        for _ in range(5):
            if not within(5, lambda: taker("book", "ETH/USDC")["ask"]):
                break
            taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")
        sold = taker.held()["ETH"]
        print("the record:", [it["base"]["amount"] for it in daemon.get("/fills")["fills"]])
        daemon.kill()
        server.stop(0)
        check(sold <= 1, f"one quote of 1 ETH, set once, sold {sold} ETH")
        return f"it sold {sold} ETH"


main(scenario)
