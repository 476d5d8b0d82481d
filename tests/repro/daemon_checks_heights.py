"""A daemon must not announce a fill whose receipt states a height that the ledger has not reached. Without the ledger, it must sign quotes from the operator's height."""

from contextlib import suppress

from nacl.signing import SigningKey

from books import *
from cuttable import Link
from wire import address, channel, decode, encode, serve

CHAIN = lambda c: dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
STATUS = "/veil.v1.gateway.Gateway/Status"
del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader, tagged

CONTROL = sys.argv[1:] == ["control"]  # The relay changes nothing, and no link is cut.
TRADE = "/veil.v1.exchange.Exchange/Trade"
# A `Filled` event has a version, a variant, an id, an index, two amounts and a fee before its receipt.
RECEIPT, PROMISE_BYTES, DEADLINE = 2 + 8 + 4 + 16 + 4, 16 + 4 + 2 * 68, 12


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        (exchange,), waiting, chain = c.nodes("exchange"), threading.Event(), CHAIN(c)
        real = channel(c, exchange).stream_stream(TRADE)(iter(waiting.wait, True))
        group = [it for it in decode(dict(decode(next(real)))[4]) if it[0] != 2]
        waiting.set()
        receipt_key = SigningKey(bytes.fromhex((c.dir / "keys/receipt.key").read_text().split()[0]))
        trader = SigningKey(os.urandom(32))

        def changed(field, value):
            if field != 2 or value[1] != 0 or CONTROL:
                return field, value
            promise = bytearray(value[RECEIPT : RECEIPT + PROMISE_BYTES])
            promise[DEADLINE + 2] += 1
            signed = receipt_key.sign(tagged("veil/receipt", chain, bytes(promise))).signature
            rest = value[RECEIPT + PROMISE_BYTES + len(signed) :]
            return field, value[:RECEIPT] + promise + signed + rest

        def trade(method, requests, context):
            book = Trader(Node(c.dir, exchange), chain, trader)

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
        links = {node["url"]: (address(node), Link(address(node))) for node in c.nodes("ledger")}
        ledgers = ",".join(url.replace(own, link.address) for url, (own, link) in links.items())
        target = ["--ledger", ledgers, "--gateway", c.nodes("gateway")[0]["url"], "--exchange", url]
        maker.line = lambda args: ["wallet", *map(str, args), "--wallet", str(maker.dir), *target]
        daemon = Daemon(maker)
        daemon.quote(ask(2000), ask(2100, name="far"))
        bought = taker("buy", "0.5", "ETH/USDC", "--price", 2000)
        fills = until(lambda: daemon.get("/fills")["fills"], "fill")
        check(
            fills[0]["receipt"] == bought["fills"][0]["receipt"],
            "the record has a receipt from a height that is far off",
        )

        for _, link in links.values():
            CONTROL or link.cut()
        c.blocks(25)
        # The quote has its note, and is signed anew for 20 blocks.
        check(
            within(
                30,
                lambda: not daemon.quote(ask(2100, name="far", expires="20s"), must=False).refusals,
            ),
            "without the ledger, a new quote has expired on arrival",
        )
        daemon.kill()
        server.stop(0)
        return "the daemon went by true heights"


main(scenario)
