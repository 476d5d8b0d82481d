"""A transfer, a deposit, an offer and a withdrawal fail for lack of funds, which must cost nothing. Once there are funds,
a rerun in another folder must carry each out, and one in the first must only report that."""

from books import *

CONTROL = sys.argv[1:] == ["control"]  # The first folder repeats them itself.


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, poor = c.funded(payer="10 USDC 1 FEE", poor="10 USDC")
        supplier = c.wallet("supplier")
        swap = ("--give", 100, "USDC", "--get", 1, "ETH", "--out", c.scratch / "offer.json")
        requests = [
            (payer, ("transfer", 100, "USDC", "--to", supplier.account, "--request-id", "a")),
            (payer, ("deposit", 100, "USDC", "--request-id", "b")),
            (payer, ("offer", *swap, "--request-id", "c")),
            (poor, ("withdraw", 100, "USDC", "--to", supplier.account, "--request-id", "d")),
        ]
        first = [wallet.attempt(*request).kind for wallet, request in requests]
        check(first == ["failed"] * 4, f"the first runs were {first}")
        check(payer.held(fee=True) == {"USDC": 10, "FEE": 1}, "the failures cost a fee")
        standbys = {}
        for wallet in (payer, poor):
            wallet("fund", 1000, "USDC")
            wallet("faucet", 1000, "USDC", "--wait")
            standbys[wallet] = wallet if CONTROL else wallet.restored(f"{wallet.dir.name}-standby")
        for wallet, request in requests:
            again = [it.attempt(*request).json.get("repeated") for it in (standbys[wallet], wallet)]
            check(again == [False, True], f"the reruns of `{request[0]}` have `repeated` {again}")
        payer("balance", "--wait")
        c.settle(payer, poor)
        check(payer.held() == {"USDC": 1110}, f"the payer has {show(payer.held())}")
        paid = on_ledger(supplier, "USDC")
        check(paid == 200, f"a transfer and a withdrawal of 100 USDC paid {paid}")
        return "each request took effect once"


main(scenario)
