"""The market is halted while a `replace` that must merge the old order's note is on its way. Once the command has an outcome, one order must rest."""

from losing import *
from patient import *

CONTROL = sys.argv[1:] == ["control"]  # No halt.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (wallet,) = c.funded(wallet="3000 USDC 20 FEE")
        old = steadily(wallet, "buy", 1, "ETH/USDC", "--price", 1600)["id"]
        replace = ("replace", old, "--price", 2500, "--request-id", "r")
        link = Lossy(c)
        c.accepting()
        with link.delaying(wallet, *replace) as child:
            if not CONTROL:
                c.operator("market", "ETH/USDC", "--halt")
        code = child.wait(120)
        if not CONTROL:
            c.operator("market", "ETH/USDC", "--resume")
            c.accepting()
        again = outcome(wallet, *replace)
        # An order that is not put back is listed until its pause ends.
        is_lost = within(45 if again.code else 1, lambda: not wallet("orders")["orders"], 1)
        check(not is_lost, f"no order is left, after the statuses {code} and {again.code}")
        return "one order rests"


main(scenario)
