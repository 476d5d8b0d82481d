"""An order trades. Its exchange and the wallet's gateway both say that it ended with nothing traded, and keep the log's answers back. What `buy` reports must be true. In the control the gateway is honest."""

from patient import *
from relaying import *
from tampering import Gateway

CONTROL = sys.argv[1:] == ["control"]
ASK_LOG = "/veil.v1.gateway.Gateway/AskLog"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        steadily(maker, "sell", 5, "ETH/USDC", "--price", 2000)
        exchange = Forging(c, Forging.UNMATCHED)

        def ask_log(requests):
            if CONTROL or not exchange.hidden:
                yield from gateway.upstream.stream_stream(ASK_LOG)(requests)
            else:
                forged = exchange.forged(exchange.hidden[0])
                yield encode([(1, uint(len(forged), 32) + b"".join(forged))])

        gateway = Gateway(c, ask_log, ASK_LOG)
        buy = ("buy", 1, "ETH/USDC", "--price", 2000, "--ioc", "--request-id", "hedge")
        lied_to = lambda: taker.attempt(*buy, *exchange.flags, "--gateway", gateway.url)
        first = until(lambda: (told := lied_to()) and exchange.hidden and told, "fill")
        gateway.server.stop(0)
        print("buy:", first.code, first.message)
        check(
            first.code == 3 or first.json.get("filled") == "1",
            f"an order that traded gave {first.out}",
        )
        again, held = outcome(taker, *buy), taker.held()
        check(again.json.get("filled") == "1", f"its rerun gave {again.out}")
        check(held["ETH"] == 1, f"one order for 1 ETH left {show(held)}")
        return "no lie was taken for an outcome"


main(scenario)
