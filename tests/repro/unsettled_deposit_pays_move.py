"""On a chain of VEIL_OLD (0.5.0), a payment from a deposit that has not settled needs no move. Five fees must be enough."""

import lib
from patient import *


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("4s", "--exchanges", 0, "--sequencers", 1) as c:
        lib.VEIL = VEIL
        shop, bill = c.wallet("shop"), c.scratch / "bill"
        steadily(shop, "invoice", 25, "USDC", "--out", bill)
        (payer,) = c.funded(payer="25 USDC 0.004 FEE")
        if "queued" not in (statuses := [row["status"] for row in payer.history("deposit")]):
            raise Broken(f"the deposit is {statuses}")
        result = outcome(payer, "pay", bill)
        check(not result.code, f"the payment was refused: {result.message}")
        lib.VEIL = os.environ["VEIL_OLD"]
        return "five fees were enough"


main(scenario)
