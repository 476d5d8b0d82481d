"""`replace` promises the fills that the old order had left. Each link sets 0.0004 FEE aside, which shows how many there are."""

from lib import *

FILLS = 200 if sys.argv[1:] == ["control"] else 1000


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (mine,) = c.funded(mine="50000 USDC 20 FEE")
        links = lambda: int(mine.held("in_orders", fee=True)["FEE"] / Decimal("0.0004"))
        old = mine("buy", 1, "ETH/USDC", "--price", 1600, "--fills", FILLS)["id"]
        before = links()
        mine("replace", old, "--price", 1700)
        check(
            links() >= before,
            f"an order for {before} fills has the fees for {links()} after `replace --price`",
        )
        return "it kept its fills"


main(scenario)
