"""An order with `--expires 9999y` makes every command that shows it panic. The control gives 1y."""

from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (seller,) = c.funded(seller="5 ETH 5 FEE")
        c.accepting()
        sale = ("sell", 1, "ETH/USDC", "--price", 5000, "--expires", "1y" if CONTROL else "9999y")
        for command in sale, ("orders",), ("cancel", "--all"):
            code = seller.attempt(*command).code
            check(code in (0, 1, 2), f"`{command[0]}` exited {code}")
        return "no command panicked"


main(scenario)
