"""A second device's `replace` dies after its move, and is run again once the pause is over. The new order must have the fills that the old one had left."""

from halfway import *

CONTROL = sys.argv[1:] == ["control"]  # The rerun comes within the pause.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, taker = c.funded(laptop="3000 USDC 20 FEE", taker="5 ETH 5 FEE")
        old = steadily(laptop, "buy", 1, "ETH/USDC", "--price", 1600)["id"]
        phone, replace = laptop.restored("phone"), ("replace", old, "--price", 2500)
        Halfway(c, phone, *replace).kill()
        if not CONTROL:
            until(lambda: not laptop("orders")["orders"], "end of the pause", 120, 1)
        new = steadily(phone, *replace)
        print("warnings:", new["warnings"])
        sell = ("sell", "0.01", "ETH/USDC", "--price", 2500, "--ioc")
        sold = [steadily(taker, *sell)["filled"] for _ in range(3)]
        now = phone("orders", new["id"])
        check(sold == ["0.01"] * 3, f"takers got {sold}, and it is {now['status']}: {now['cause']}")
        return "the replacement kept its fills"


main(scenario)
