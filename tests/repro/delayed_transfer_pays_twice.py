"""A transfer is delayed on its way, and a reorganization drops its account's previous transaction. A second folder repeats the
request id, and the first transfer then arrives. The payee must be paid once."""

from withholding import *

CONTROL = sys.argv[1:] == ["control"]  # There is no reorganization.
# The register's entry comes first.
PAYMENT = 1


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        laptop, supplier, other = c.wallet("laptop"), c.wallet("supplier"), c.wallet("other")
        laptop("faucet", 1000, "USDC", "--wait")
        standby = laptop.restored("standby")
        c.blocks(4)
        request = ("transfer", 100, "USDC", "--to", supplier.account, "--request-id", "bill-7")

        laptop("transfer", 1, "USDC", "--to", other.account)
        c.stall(True)
        delayed = killed_at(laptop, request, PAYMENT)
        if not CONTROL:
            c.reorg(3)
        c.stall(False)
        standby(*request)
        delayed.deliver()
        c.blocks(2)
        laptop(*request, "--wait")
        paid = on_ledger(supplier, "USDC")
        check(paid == 100, f"one request id for 100 USDC paid the supplier {paid} USDC")
        return "the request was paid once"


main(scenario)
