"""A wallet's folder is copied, and an order is then placed from the original. A rerun from the copy must not place it again."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (seller,) = c.funded(seller="5 ETH 1 FEE")
        backup = seller if CONTROL else seller.copy("backup")
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id", "order-1")
        seller(*sell)
        backup(*sell)
        placed = len(seller("orders")["orders"])
        check(placed == 1, f"one request id placed {placed} orders")
        immediate = ("sell", 1, "ETH/USDC", "--price", 2000, "--ioc", "--request-id", "order-2")
        steadily(seller, *immediate)
        veil("cluster", "restart", "--dir", c.dir, "exchange-0")
        check(steadily(backup, *immediate)["repeated"], "an order with no fill was placed again")
        return "each order was placed once"


main(scenario)
