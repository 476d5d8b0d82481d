"""A reorg drops two payments, and the second is rerun under its request id from a copy of the folder. It must be paid once."""

from books import *

CONTROL = sys.argv[1:] == ["control"]  # The reorg drops only that payment.


def scenario():
    with cluster("3s", "--sequencers", 1, "--exchanges", 0) as c:
        payer, shop, other = map(c.wallet, ("payer", "shop", "other"))
        payer("faucet", 100, "USDC", "--wait")
        c.blocks(4)
        standby = payer.copy("standby")
        pay = ("transfer", 10, "USDC", "--to", shop.account, "--request-id", "invoice-2")
        if not CONTROL:
            payer("transfer", 1, "USDC", "--to", other.account, "--request-id", "invoice-1")
        payer(*pay)
        c.reorg(3)
        again = standby(*pay)
        payer("balance")
        print("the standby:", again["outcome"], "repeated:", again["repeated"])
        for _ in range(2):
            c.blocks(4)
            payer("balance"), standby("balance")
        paid = on_ledger(shop, "USDC")
        check(paid == 10, f"one request id for 10 USDC paid {paid}")
        return "it was paid once"


main(scenario)
