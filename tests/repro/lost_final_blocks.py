"""The ledger goes back to a backup made just before `transfer --wait` said final. Commands must then fail and say so."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("3s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop, backup = c.wallet("payer"), c.wallet("shop"), c.scratch / "backup"
        payer("faucet", 100, "USDC", "--wait")
        c.blocks(4)
        c.down()
        shutil.copytree(c.dir, backup, symlinks=True)
        c.up()
        pay = ("transfer", 25, "USDC", "--to", shop.account, "--request-id", "invoice-1", "--wait")
        payer(*pay)
        if CONTROL:
            payer("balance")
        c.down()
        shutil.rmtree(c.dir)
        backup.rename(c.dir)
        c.up()
        c.blocks(5)
        looked, again, paid = payer.attempt("balance"), payer.attempt(*pay), on_ledger(shop, "USDC")
        print(
            "balance:",
            looked.code,
            looked.err[:100],
            "| faucet:",
            payer.attempt("faucet", 1, "ETH").code,
        )
        check(
            again.code or paid == 25,
            f"the final block is lost, `balance` exits {looked.code}, a rerun says that 25 USDC are paid and final, and the shop has {paid}",
        )
        return "the wallet said that the ledger had gone back"


main(scenario)
