"""The operator is down, a deposit waits, and the freeze refunds it. `deposit --wait` must not say that it can be traded."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1, "--exit-delay", 60) as c:
        trader = c.wallet("trader")
        trader("faucet", 100, "USDC", "--wait")
        if not CONTROL:
            c.kill(*c.nodes("sequencer"))
        deposit = ("deposit", 100, "USDC", "--wait", "--request-id", "in-1")
        ends = [trader.attempt(*deposit, timeout=200)]
        while ends[-1].code == 3 and len(ends) < 3:
            ends.append(trader.attempt(*deposit, timeout=200))
        now = trader("balance")
        held, outside = amounts(now["balances"]), amounts(now["ledger_balances"])
        print([(end.code, end.json.get("usable"), end.message[:90]) for end in ends], now.err)
        check(
            ends[-1].code != 0 or held.get("USDC") == 100,
            f"`deposit --wait` exits 0 with usable: true for 100 USDC, but the freeze refunded it: the rollup holds {show(held)}, the ledger {show(outside)}",
        )
        check(ends[-1].code != 3, "the outcome stays unknown")
        return "the outcome was true"


main(scenario)
