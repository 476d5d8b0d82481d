"""Another folder has paid 10 under a request id. The same id for 30 has other terms, and must not be `done`."""

from books import *

CONTROL = sys.argv[1:] == ["control"]  # No fresh account has ever been spent from.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        (payer,), shop = c.funded(payer="50 USDC 5 FEE"), c.wallet("shop")
        if not CONTROL:
            payer("withdraw", 5, "USDC", "--wait")
            payer("deposit", 5, "USDC")
        payer("faucet", 100, "USDC", "--wait")
        phone = payer.restored("phone")
        payer("transfer", 10, "USDC", "--to", shop.account, "--request-id", "rent", "--wait")
        again = phone.attempt("transfer", 30, "USDC", "--to", shop.account, "--request-id", "rent")
        print(
            again.code,
            {k: again.json.get(k) for k in ("repeated", "funds", "missing", "warnings")},
            again.message,
        )
        check(
            again.code == 1,
            f"a transfer of 30 exits {again.code}, and the shop has {on_ledger(shop, 'USDC')}",
        )
        return "the other terms were noticed"


main(scenario)
