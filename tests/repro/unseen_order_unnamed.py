"""An order opens and fills while a copy of its folder runs no command. The copy's history should name it. In the control the copy sees it open."""

from patient import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="50 ETH 1 FEE", buyer="50000 USDC 1 FEE")
        reader = seller.copy("reader")
        order = steadily(seller, "sell", 2, "ETH/USDC", "--price", 2000)
        if "control" in sys.argv:
            reader("orders")
        for _ in range(2):
            steadily(buyer, "buy", 1, "ETH/USDC", "--price", 2000)
        check(
            [row["order"] for row in reader.history("trade")] == [order["id"]] * 2,
            "a folder that never saw the order does not name it in its history",
        )
        return "both fills have their order"


main(scenario)
