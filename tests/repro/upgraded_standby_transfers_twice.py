"""Under VEIL_OLD (0.5.0), a transfer from a fresh account is saved and never arrives. Both folders are upgraded, the first account is
paid, and the second folder repeats the request id. The first folder's next `balance` must not pay it again."""

import lib
from withholding import *

CONTROL = sys.argv[1:] == ["control"]  # The transfer arrives.


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        (laptop,), supplier = c.funded(laptop="200 USDC 1 FEE"), c.wallet("supplier")
        laptop("withdraw", 200, "USDC", "--wait")
        standby = laptop.restored("standby")
        request = ("transfer", 100, "USDC", "--to", supplier.account, "--request-id", "bill-7")
        first = killed_at(laptop, request, 0)
        if CONTROL:
            first.deliver()

        lib.VEIL = VEIL
        standby("faucet", 300, "USDC", "--wait")
        standby(*request, "--wait")
        laptop("balance")
        again = laptop.attempt(*request, "--wait").json["outcome"]
        paid = on_ledger(supplier, "USDC")
        check(
            (again, paid) == ("done", 100),
            f"one request id for 100 USDC paid the supplier {paid} USDC, and is {again} in the first folder",
        )
        lib.VEIL = os.environ["VEIL_OLD"]
        return "the request was paid once"


lib.VEIL = os.environ["VEIL_OLD"]
main(scenario)
