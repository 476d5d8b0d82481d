"""A wallet's folder is copied, and a request is then paid from the original. A rerun from the copy must not pay it again."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.wallet("payer"), c.wallet("shop")
        payer("faucet", 100, "USDC", "--wait")
        backup = payer if CONTROL else payer.copy("backup")
        pay = ("transfer", 10, "USDC", "--to", shop.account, "--request-id", "invoice-1", "--wait")
        payer(*pay)
        backup.attempt(*pay)
        paid = on_ledger(shop, "USDC")
        check(paid == 10, f"one request id for 10 USDC paid {paid}")
        return "the request was paid once"


main(scenario)
