"""An order with --fills 1 must not fill more often because its price was changed."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        mine, other = c.funded(mine="50000 USDC 5 FEE", other="10 ETH 5 FEE")
        for _ in range(5):
            other("sell", "0.2", "ETH/USDC", "--price", 2000)
        order = mine("buy", 1, "ETH/USDC", "--price", 2000 if CONTROL else 1990, "--fills", 1)
        if not CONTROL:
            order = mine("replace", order["id"], "--price", 2000)
        check(
            len(order["fills"]) <= 1,
            f"an order with --fills 1 filled {len(order['fills'])} times after `replace --price`",
        )
        return "it filled once"


main(scenario)
