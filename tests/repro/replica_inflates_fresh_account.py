"""One ledger replica of three doubles a payment to a withdrawal's fresh account. `balance` must not show the double. In the control nobody lies."""

from books import *
from inflating import inflating

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        (shop,), payer = c.funded(shop="100 USDC 1 FEE"), c.wallet("payer")
        c.accepting()
        fresh = shop("withdraw", 1, "USDC", "--wait")["payee"]
        (minted,) = payer("faucet", "1234.56", "USDC", "--wait")["funds"]
        payer("transfer", "1234.56", "USDC", "--to", fresh, "--wait")
        with inflating(c, int(minted["units"]) + CONTROL) as (replicas, _):
            # The others are left out at first, as one that answered sooner would take the liar's place.
            bare(shop, "balance", ledger=replicas[:1])
            shown = amounts(bare(shop, "balance", ledger=replicas)["ledger_balances"])["USDC"]
        check(
            shown == Decimal("1235.56"), f"a fresh account with 1235.56 USDC is shown with {shown}"
        )
        return "the fresh account was shown as it is"


main(scenario)
