"""An exchange swaps the ids of a trader's two orders. `replace ID --price` on a second device must not put the price of ETH on BTC."""

from contextlib import suppress

from nacl.signing import SigningKey

from books import *
from wire import channel, decode, encode, serve

CHAIN = lambda c: dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
STATUS = "/veil.v1.gateway.Gateway/Status"
del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader

CONTROL = sys.argv[1:] == ["control"]  # The relay changes nothing.
TRADE = "/veil.v1.exchange.Exchange/Trade"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, thief = c.funded(laptop="10 ETH 2 BTC 5 FEE", thief="5000 USDC 5 FEE")
        phone, (exchange,), waiting = (
            laptop.restored("phone"),
            c.nodes("exchange"),
            threading.Event(),
        )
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

        server, url = serve(c, exchange, trade)
        nodes = {
            "ledger": c.nodes("ledger"),
            "gateway": c.nodes("gateway"),
            "exchange": [{"url": url}],
        }
        eth = bare(laptop, "sell", 1, "ETH/USDC", "--price", 2000, **nodes)["id"]
        btc = bare(laptop, "sell", 1, "BTC/USDC", "--price", 60000, **nodes)["id"]
        if not CONTROL:
            ids += [int(it, 16).to_bytes(8, "little") for it in (eth, btc)]
        replaced = bare(phone, "replace", eth, "--price", 2100, must=False, **nodes)
        server.stop(0)
        print(
            "replace:",
            replaced.code,
            replaced.json.get("market"),
            replaced.json.get("price"),
            replaced.message,
        )
        bought = thief("buy", 1, "BTC/USDC", "--price", 2100, "--ioc")["filled"]
        check(bought == "0", f"a new price for the order in ETH sold {bought} BTC at 2100 USDC")
        return "the price went to the right order"


main(scenario)
