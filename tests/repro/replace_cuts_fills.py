"""`replace` promises the fills that the old order had left. So the replacement of one for 1,000 fills must trade in as many parts. The control replaces nothing."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]
PARTS = 1000


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        mine, other = c.funded(mine="50000 USDC 20 FEE", other="5 ETH 5 FEE")
        order = steadily(mine, "buy", 3, "ETH/USDC", "--price", 1600, "--fills", PARTS)["id"]
        if not CONTROL:
            order = steadily(mine, "replace", order, "--price", 1700)["id"]
        taker = Daemon(other)
        for _ in range(PARTS):
            placed(taker, side="sell", amount="0.003", price="1600", ioc=True)
        shown = mine("orders", order)
        check(
            shown["status"] == "filled",
            f"after {shown['filled']} of 3 ETH it is {shown['status']}: {shown['reason']}",
        )
        return "it kept its fills"


main(scenario)
