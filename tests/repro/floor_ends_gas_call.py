"""Two folders wait for one transfer, which draws on an account with gas and on a fresh one that the first folder's faucet call is to give some.
The cluster is restored, which ends all of those transactions. The second folder comes back first, and must pay the whole amount.

In the control the first folder does."""

from books import on_ledger
from ops_site import *
from patient import steadily


def scenario():
    with fleet(block_time="500ms", sequencer=1) as c:
        payer, payee = map(c.wallet, ("payer", "payee"))
        payer("fund", 100, "USDC")
        payer("faucet", 10, "USDC")
        steadily(payer, "withdraw", 15, "USDC")
        c.quiet(payer)
        folders = [payer, payer.restored("standby")]
        request = ("transfer", 25, "USDC", "--to", payee.account, "--request-id", "bill", "--wait")
        c.stall(True)
        for wallet in folders:
            child = wallet.spawn(*request)
            if not any(b"waiting for a ledger block" in line for line in child.stderr):
                raise Broken(f"{wallet.dir.name} sent nothing")
            child.kill(), child.wait()
        back_up(c)
        lose_machines(c)
        with meanwhile(
            lambda: veil("ledger", "set", "--stalled", "false", "--cluster", c.dir, must=False)
        ):
            if (restored := restore(c)).code:
                raise Broken(f"no restore: {restored.message}")

        for wallet in folders if CONTROL else reversed(folders):
            told = wallet.attempt(*request)
            check(not told.code and not told["missing"], f"{wallet.dir.name} was told {told.out}")
        paid = on_ledger(payee, "USDC")
        check(paid == 25, f"a transfer of 25 USDC paid {paid}")
        return "it was paid whole, and once"


main(scenario)
