"""A second device's `replace` dies on its way, and is run again. Whether or not the first had arrived, the new order must have the fills that the old one had left."""

from losing import *
from patient import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, taker = c.funded(laptop="3000 USDC 20 FEE", taker="5 ETH 5 FEE")
        phone, link = laptop.restored("phone"), Lossy(c)
        for arrives in False, True:
            old = steadily(laptop, "buy", 1, "ETH/USDC", "--price", 1600)["id"]
            replace = ("replace", old, "--price", 2500)
            link.lose(phone, *replace)
            if arrives:
                link.deliver()
            new = steadily(phone, *replace)
            sell = ("sell", "0.01", "ETH/USDC", "--price", 2500, "--ioc")
            sold = [steadily(taker, *sell)["filled"] for _ in range(3)]
            now = phone("orders", new["id"])
            check(
                sold == ["0.01"] * 3,
                f"takers got {sold}, and it is {now['status']}: {now['cause']}",
            )
            steadily(laptop, "cancel", "--all")
        return "the replacement kept its fills"


main(scenario)
