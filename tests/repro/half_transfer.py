"""A transfer draws on two fresh accounts, a reorg drops it, and another device spends one of them. Exit status 0 must mean that the printed amount was paid."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        laptop, shop, other = c.wallet("laptop"), c.wallet("shop"), c.wallet("other")
        laptop("fund", 100, "USDC")
        laptop("withdraw", 10, "USDC")
        laptop("withdraw", 15, "USDC", "--wait")
        phone = laptop.restored("phone")
        pay = ("transfer", 25, "USDC", "--to", shop.account, "--request-id", "invoice-1")
        laptop(*pay)
        if not CONTROL:
            c.reorg(2)
        print(
            "the phone's transfer of 14 USDC:",
            phone.attempt("transfer", 14, "USDC", "--to", other.account, "--wait")["outcome"],
        )
        for _ in range(3):
            said = laptop("balance").err
            said and print("balance:", said)
            c.blocks(5)
        again, paid = laptop.attempt(*pay, "--wait"), on_ledger(shop, "USDC")
        printed = amounts(again["funds"]).get("USDC") if again.code == 0 else 0
        print("the rerun:", again.code, again.json)
        check(
            again.code != 3 and paid == printed,
            f"`transfer 25 USDC --wait` exits {again.code} and prints {printed} USDC as paid, and the shop has {paid}",
        )
        return f"the shop has the {paid} USDC that were printed"


main(scenario)
