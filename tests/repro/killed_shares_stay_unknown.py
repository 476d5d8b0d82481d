"""A transfer from two fresh accounts is killed once its register has the shares, before it has saved a payment. The balances then
change. A rerun must pay it, and a second folder must find that."""

from patient import steadily
from withholding import *

CONTROL = sys.argv[1:] == ["control"]  # The balances stay.


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        (laptop,), supplier = c.funded(laptop="120 USDC 1 FEE"), c.wallet("supplier")
        for _ in range(2):
            steadily(laptop, "withdraw", 60, "USDC")
        c.settle(laptop)
        request = ("transfer", 100, "USDC", "--to", supplier.account, "--request-id", "bill-7")

        killed_at(laptop, request, 0).deliver()
        if not CONTROL:
            laptop("faucet", 500, "USDC", "--wait")
        folders = laptop, laptop.restored("standby")
        outcomes = [it.attempt(*request, "--wait").json["outcome"] for it in folders]
        paid = on_ledger(supplier, "USDC")
        check(
            outcomes == ["done"] * 2 and paid == 100,
            f"the repeats were {outcomes}, and the supplier has {paid} of 100 USDC",
        )
        return "the request was paid once"


main(scenario)
