"""VEIL_OLD (0.6.0) refuses a withdrawal, a `pay`, an offer and a transfer, and tells their owner to take new ids.
After the upgrade there are funds, and no folder may carry out any of the old ids."""

import lib
from books import *


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.funded(payer="10 USDC 1 FEE", shop="1 FEE")
        shop("invoice", 100, "USDC", "--out", bill := c.scratch / "bill")
        requests = [
            ("withdraw", 100, "USDC", "--to", shop.account),
            ("pay", bill),
            ("offer", "--give", 100, "USDC", "--get", 1, "ETH", "--out", c.scratch / "offer"),
            ("transfer", 100, "USDC", "--to", shop.account),
        ]
        run = lambda wallet: [wallet.attempt(*it, "--request-id", it[0]).kind for it in requests]
        if run(payer) != ["refused"] * 4:
            raise Broken("a request was not refused")
        lib.VEIL = VEIL
        standby = payer.restored("standby")
        standby("fund", 1000, "USDC")
        standby("faucet", 1000, "USDC", "--wait")
        again = run(standby)
        check(again == ["refused"] * 4, f"another folder says {again}")
        check(run(payer) == again, "the first folder changed its answer")
        lib.VEIL = os.environ["VEIL_OLD"]
        return "each refusal binds"


main(scenario)
