"""An order under a request id is lost on its way, and its folder then only reads. A standby folder runs the request, and later the first one does. If the standby says `refused`, it must never trade. In the control the first folder reads nothing."""

from losing import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="5 ETH 5 FEE", buyer="50000 USDC 5 FEE")
        buyer("buy", 5, "ETH/USDC", "--price", 2000)
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id", "order-1")
        Lossy(c).lose(seller, *sell)
        if not CONTROL:
            seller("balance")
        standby = seller.restored("standby")
        results = [it.attempt(*sell) for it in (standby, seller, standby)]
        print([(it.code, it.message) for it in results])
        sold = 5 - seller.held()["ETH"]
        check(
            sold == 1 and all(it.code != 1 for it in results),
            f"the standby, the first folder and the standby gave {[it.code for it in results]}, and {sold} ETH was sold: {results[0].message}",
        )
        return "the folders agree"


main(scenario)
