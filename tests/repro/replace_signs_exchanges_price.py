"""`replace ID --amount` on a second device keeps the order's price. A dishonest exchange must not be able to choose that price."""

from books import *
from wire import channel, decode, encode, serve

CHAIN = lambda c: dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
STATUS = "/veil.v1.gateway.Gateway/Status"
del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader

CONTROL = sys.argv[1:] == ["control"]  # The real exchange answers.
TRADE = "/veil.v1.exchange.Exchange/Trade"
USDC, ETH = 1, 2


def number(value, bits):
    return value.to_bytes(bits // 8, "little")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, thief = c.funded(laptop="10 ETH 5 FEE", thief="100 USDC 5 FEE")
        phone, (exchange,) = laptop.restored("phone"), c.nodes("exchange")
        order = laptop("sell", 1, "ETH/USDC", "--price", 2000)
        print("the phone lists:", [(it["amount"], it["price"]) for it in phone("orders")["orders"]])
        waiting = threading.Event()
        real = channel(c, exchange).stream_stream(TRADE)(iter(waiting.wait, True))
        group = [it for it in decode(dict(decode(next(real)))[4]) if it[0] != 2]
        waiting.set()

        # The same exchange, turned dishonest. In base units 2000 USDC is 20 for 1, and 1 USDC is 1 for 100.
        market = number(ETH, 16) + number(USDC, 16)
        price = number(1, 64) + number(100, 64)
        terms = (
            market
            + b"\1"
            + number(10**8, 64)
            + price
            + b"\0"
            + number(order["expires_at_height"], 32)
        )
        untraded, signed = bytes(4 + 8 + 8), []
        report = number(int(order["id"], 16), 64) + terms + untraded + b"\1" + bytes(28) + b"\0"

        def answer(request):
            if (
                request[0] == 6
            ):  # PlaceWith: an id, the replaced id, the chain, and 8 bytes of conditions.
                signed.append(request[1:9] + b"\0" + request[18:-8])
                return b"\0" + request[1:9] + request[18 : 18 + len(terms)] + untraded + b"\0\0"
            return {
                2: b"\0" + report,
                3: b"\1" + number(1, 32) + report,
                18: b"\x09" + market + bytes([8, 6, 0]) + number(1, 64) + b"\0\0",
                20: b"\x0b" + number(256, 32),
                23: None,  # It has no link that bears its price out.
            }[request[0]]

        def trade(method, requests, context):
            yield encode([(1, os.urandom(32)), (4, encode(group))])
            for message in requests:
                asked = [dict(decode(it)) for field, it in decode(message) if field == 2]
                result = lambda reply: b"\0\5" if reply is None else b"\1" + reply
                answers = [
                    [(1, it.get(1, 0)), (2, it[2][:1] + result(answer(it[2][1:])))] for it in asked
                ]
                yield encode([(5, 0), *((3, encode(it)) for it in answers)])

        server, url = serve(c, exchange, trade)
        nodes = {
            "ledger": c.nodes("ledger"),
            "gateway": c.nodes("gateway"),
            "exchange": [exchange if CONTROL else {"url": url}],
        }
        replaced = bare(phone, "replace", order["id"], "--amount", 5, must=False, **nodes)
        server.stop(0)
        print("replace:", replaced.code, replaced.json.get("price"), replaced.message)
        # It puts whatever was signed on the book, and its friend buys.
        if signed:
            print("placed:", Trader(Node(c.dir, exchange), CHAIN(c)).ask([b"\0" + signed[0]]))
        elif CONTROL and replaced.code:
            raise Broken(f"nothing was signed: {replaced.message}")
        bought = thief("buy", 5, "ETH/USDC", "--price", 1, "--ioc")["filled"]
        check(
            bought == "0",
            f"the owner never named a price below 2000, and sold {bought} ETH at 1 USDC: {show(laptop.held())} is left",
        )
        return "the price stayed the owner's"


main(scenario)
