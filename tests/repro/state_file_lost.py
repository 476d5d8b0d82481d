"""A transfer is done, and the wallet's state file is then lost. A rerun must not pay again, nor say that it never paid."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.wallet("payer"), c.wallet("shop")
        payer("faucet", 100, "USDC", "--wait")
        pay = ("transfer", 10, "USDC", "--to", shop.account, "--request-id", "invoice-1", "--wait")
        payer(*pay)
        if not CONTROL:
            next(payer.dir.glob("chain-*")).unlink()
        again, paid = payer.attempt(*pay), on_ledger(shop, "USDC")
        check(paid == 10, f"one request id for 10 USDC paid {paid}")
        check(again.code in (0, 3), f"the rerun of a paid transfer exits {again.code}")
        return "the request was paid once"


main(scenario)
