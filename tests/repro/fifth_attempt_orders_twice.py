"""An order under a request id is lost on its way four times, and is run a fifth time. A restored folder must agree with that outcome, and no more than one order may trade, also once the exchange has restarted. In the control it is lost three times."""

from losing import *
from patient import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="5 ETH 5 FEE", buyer="50000 USDC 5 FEE")
        steadily(buyer, "buy", 5, "ETH/USDC", "--price", 2000)
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id", "order-1")
        link = Lossy(c)
        for _ in range(3 if CONTROL else 4):
            link.lose(seller, *sell)
        c.accepting()
        first, standby = (outcome(it, *sell) for it in (seller, seller.restored("standby")))
        told = first.code, standby.code, 5 - seller.held()["ETH"]
        check(told in ((0, 0, 1), (1, 1, 0)), f"the two folders' statuses and the sale were {told}")
        (exchange,) = c.nodes("exchange")
        veil("cluster", "stop", "--dir", c.dir, exchange["name"])
        c.start(exchange)
        until(lambda: buyer.attempt("book", "ETH/USDC").code == 0, "exchange")
        steadily(buyer, "revoke", "--all")
        steadily(buyer, "buy", 4, "ETH/USDC", "--price", 2000)
        outcome(seller.restored("later"), *sell)
        sold = 5 - seller.held()["ETH"]
        check(
            sold == 1 or (sold, first.code) == (0, 1), f"one request id for 1 ETH sold {sold} ETH"
        )
        return "the order traded at most once"


main(scenario)
