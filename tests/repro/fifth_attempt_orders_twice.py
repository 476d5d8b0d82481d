"""An order under a request id is lost on its way four times, and the fifth run trades. A rerun from a restored folder must find it, also once the exchange has lost its data. In the control it is lost three times."""

from losing import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="5 ETH 5 FEE", buyer="50000 USDC 5 FEE")
        buyer("buy", 5, "ETH/USDC", "--price", 2000)
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id", "order-1")
        link = Lossy(c)
        for _ in range(3 if CONTROL else 4):
            link.lose(seller, *sell)
        first = seller(*sell)
        standby = seller.restored("standby").attempt(*sell)
        check(not standby.code, f"it sold {first['filled']} ETH, and a standby gave {standby.code}")
        (exchange,) = c.nodes("exchange")
        veil("cluster", "stop", "--dir", c.dir, exchange["name"])
        shutil.rmtree(c.dir / exchange["name"] / "data")
        c.start(exchange)
        until(lambda: buyer.attempt("book", "ETH/USDC").code == 0, "exchange")
        buyer("revoke", "--all")
        buyer("buy", 4, "ETH/USDC", "--price", 2000)
        again = seller.restored("later")(*sell)
        print([(it["id"], it["filled"], it["repeated"]) for it in (first, again)])
        sold = 5 - seller.held()["ETH"]
        check(sold == 1, f"one request id for 1 ETH sold {sold} ETH")
        return "the order traded once"


main(scenario)
