"""`exit --wait` must report what it demanded once, also when a freeze makes it claim the same note."""

from lib import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--exit-delay", 20) as c:
        [alice] = c.funded(alice="5 ETH 1 FEE")
        c.settle(alice)
        if "control" not in sys.argv:
            c.kill(*c.nodes("prover"))
        left = alice("exit", "--force", "--wait")
        demanded, paid = amounts(left["demanded"]), amounts(left["ledger_balances"])
        print(left.json)
        check(
            demanded == paid == {"ETH": 5},
            f"a wallet with 5 ETH reports `demanded` {show(demanded)}, and was paid {show(paid)}",
        )
        return "the exit reported 5 ETH"


main(scenario)
