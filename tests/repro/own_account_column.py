"""A trader withdraws to an earlier fresh account, and transfers from it to the first. `own_account` must say that the funds stayed theirs."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader = c.wallet("trader")
        trader("fund", 100, "USDC")
        fresh = trader("withdraw", 10, "USDC")["payee"]
        trader("withdraw", 20, "USDC", "--to", trader.account if CONTROL else fresh, "--wait")
        if not CONTROL:
            trader("transfer", 30, "USDC", "--to", trader.account, "--wait")
        gone = [
            (row["kind"], row["gave_amount"])
            for row in rows_of(trader)
            if row["gave_asset"] == "USDC" and not row["own_account"]
        ]
        check(
            not gone, f"no USDC left the trader's own accounts, but own_account is false for {gone}"
        )
        faucets = [row["own_account"] for row in rows_of(trader) if row["kind"] == "faucet"]
        check(faucets and all(faucets), f"the faucet paid the trader, but own_account is {faucets}")
        return "each row says that the funds stayed"


main(scenario)
