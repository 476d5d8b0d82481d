"""The laptop's `replace` is on its way, when the phone runs a `replace` of that order too. One order must be left."""

from losing import *
from patient import *

CONTROL = sys.argv[1:] == ["control"]  # The phone only looks.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        funds = "3000 USDC 20 FEE"
        for laptop in c.funded(slow=funds, killed=funds):
            old = steadily(laptop, "buy", 1, "ETH/USDC", "--price", 1600)["id"]
            phone, name = laptop.restored(f"{laptop.dir.name}-phone"), laptop.dir.name
            replace = ("replace", old, "--price", 2500, "--request-id", "r")
            link = Lossy(c)
            child = link.start(laptop, *replace)
            if name == "killed":
                child.kill()
            second = phone.attempt(*(["orders"] if CONTROL else replace))
            # The exchange looks for spent notes every 250 ms.
            link.deliver()
            finish(child)
            first = outcome(laptop, *replace)
            left = [it["price"] for it in phone("orders")["orders"]]
            told = f"{name}: they gave {first.code} and {second.code}, and left {left}"
            print(told, first.message, second.message)
            check(left == ["2500"] and second.kind != "refused", told)
        return "one order was left"


main(scenario)
