"""Another folder has paid under a request id, from several accounts. The same id for more has other terms, and must not be `done`."""

from books import *

ACCOUNTS = 3 if sys.argv[1:] == ["control"] else 4


def scenario():
    with cluster("500ms", "--sequencers", 1, "--exchanges", 0) as c:
        (payer,), shop = c.funded(payer="50 USDC 5 FEE"), c.wallet("shop")
        for _ in range(ACCOUNTS):
            payer("withdraw", 5, "USDC")
        c.settle(payer)
        phone, paid = payer.restored("phone"), 5 * ACCOUNTS
        payer("transfer", paid, "USDC", "--to", shop.account, "--request-id", "rent", "--wait")
        payer("faucet", 100, "USDC", "--wait")
        again = phone.attempt("transfer", 90, "USDC", "--to", shop.account, "--request-id", "rent")
        print(
            again.code,
            {k: again.json.get(k) for k in ("repeated", "funds", "missing", "warnings")},
            again.message,
        )
        check(
            again.code == 1,
            f"a transfer of 90 under the id of one of {paid} exits {again.code}, and the shop has {on_ledger(shop, 'USDC')}",
        )
        return "the other terms were noticed"


main(scenario)
