"""A running operator pays an exit of 100 USDC. `balance` must never show them both in the rollup and on the ledger."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        trader = c.wallet("trader")
        trader("fund", 100, "USDC")
        c.settle(trader)
        trader(
            *(("withdraw", 100, "USDC", "--to", trader.account) if CONTROL else ("exit", "--force"))
        )
        twice, end = [], time.monotonic() + 120
        while time.monotonic() < end:
            seen = trader("balance")
            inside, outside = (
                amounts(seen[field]).get("USDC", 0) for field in ("balances", "ledger_balances")
            )
            if inside + outside > 100:
                twice.append((time.monotonic(), inside, outside, seen["up_to_date"]))
            if (inside, outside) == (0, 100):
                break
        if twice:
            check(
                False,
                f"for {twice[-1][0] - twice[0][0]:.0f} s a wallet with 100 USDC showed {twice[0][1]} in the rollup and {twice[0][2]} on the ledger, with up_to_date {twice[0][3]}",
            )
        return "the funds were never counted twice"


main(scenario)
