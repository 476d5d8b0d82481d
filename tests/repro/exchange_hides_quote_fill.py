"""An exchange fills a running daemon's quote, and tells it nothing. The record must have the fill, or not say `up_to_date`."""

from books import *
from wire import channel, decode, encode, serve

CHAIN = lambda c: dict(decode(channel(c, c.nodes("gateway")[0]).unary_unary(STATUS)(b"")))[10]
STATUS = "/veil.v1.gateway.Gateway/Status"
del sys.modules["wire"]  # `client` has another module of that name.
from client import Node, Trader

CONTROL = sys.argv[1:] == ["control"]  # The same exchange hides the fill of a plain order.
TRADE = "/veil.v1.exchange.Exchange/Trade"
TERMS_BYTES = 4 + 1 + 8 + 16 + 1 + 4


def number(value, bits):
    return value.to_bytes(bits // 8, "little")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="5000 USDC 5 FEE")
        (exchange,), waiting = c.nodes("exchange"), threading.Event()
        real = channel(c, exchange).stream_stream(TRADE)(iter(waiting.wait, True))
        group = [it for it in decode(dict(decode(next(real)))[4]) if it[0] != 2]
        waiting.set()
        signed, reports = [], []

        def take(placement):
            signed.append(placement)
            reports.append(placement[:8] + placement[9 : 9 + TERMS_BYTES] + bytes(20) + b"\0\0")
            return reports[-1]

        def answer(request):
            match request[0]:
                case 6:  # Its conditions have a lifetime.
                    return b"\0" + take(request[1:-12])
                case 14:  # One placement, with a lifetime and a price to show.
                    return b"\7" + number(1, 32) + b"\1\1" + take(request[6:-28])
                case 2 | 8:
                    return b"\0" + reports[0]
                case 3:
                    listed = [] if request[1] else reports
                    return b"\1" + number(len(listed), 32) + b"".join(listed)
                case 18:
                    return b"\x09" + request[1:5] + bytes([8, 6, 0]) + number(1, 64) + b"\0\0"
            return {
                4: b"\2" + bytes(4),
                5: b"\3\0\0",
                17: b"\1" + bytes(4),
                19: b"\x0a" + bytes(4),
            }[request[0]]

        def trade(method, requests, context):
            yield encode([(1, os.urandom(32)), (4, encode(group))])
            for message in requests:
                asked = [dict(decode(it)) for field, it in decode(message) if field == 2]
                answers = [
                    [(1, it.get(1, 0)), (2, it[2][:1] + b"\1" + answer(it[2][1:]))] for it in asked
                ]
                yield encode([(5, 0), *((3, encode(it)) for it in answers)])

        server, url = serve(c, exchange, trade)
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        target = ["--ledger", urls("ledger"), "--gateway", urls("gateway"), "--exchange", url]
        maker.line = lambda args: ["wallet", *map(str, args), "--wallet", str(maker.dir), *target]
        daemon = Daemon(maker)
        if CONTROL:
            daemon.post("/orders", market="ETH/USDC", side="sell", amount="1", price="2000")
        else:
            daemon.quote(ask(2000))
        print("placed:", Trader(Node(c.dir, exchange), CHAIN(c)).ask([b"\0" + signed[0]]))
        if taker("buy", 0.5, "ETH/USDC", "--price", 2000, "--ioc")["filled"] != "0.5":
            raise Broken("the taker bought nothing")
        trades = lambda: [it for it in daemon.get("/history")["history"] if it["kind"] == "trade"]
        until(lambda: [it["status"] for it in trades()] == ["final"], "final trade", 90, 1)
        is_honest = lambda: (page := daemon.get("/fills"))["fills"] or not page["up_to_date"]
        check(
            within(20, is_honest),
            f"the daemon's own history has the final sale of 0.5 ETH, but /fills is {daemon.get('/fills').json}",
        )
        print([(it["filled"], it["status"]) for it in daemon.get("/quotes")["quotes"]])
        daemon.kill()
        server.stop(0)
        return "the fill could not be hidden"


main(scenario)
