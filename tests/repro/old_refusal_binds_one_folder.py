"""VEIL_OLD (0.6.0) refuses a withdrawal, a `pay`, an offer and a transfer, and tells their owner to take new ids.
It also refuses an expired invoice and the offer of a wallet with no FEE, whose tombstones are only on the ledger.
After the upgrade there are funds, and no folder may carry out any of the old ids."""

import lib
from books import *


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.funded(payer="10 USDC 1 FEE", shop="1 FEE")
        shop("invoice", 100, "USDC", "--out", bill := c.scratch / "bill")
        shop("invoice", 1, "USDC", "--expires", "1s", "--out", lapsed := c.scratch / "lapsed")
        time.sleep(3)
        offer = ("offer", "--give", 100, "USDC", "--get", 1, "ETH", "--out", c.scratch / "offer")
        poor = c.wallet("poor")
        on_ledger = lambda payer, poor: [
            payer.attempt("pay", lapsed, "--request-id", "lapsed").kind,
            poor.attempt(*offer, "--request-id", "poor").kind,
        ]
        requests = [
            ("withdraw", 100, "USDC", "--to", shop.account),
            ("pay", bill),
            offer,
            ("transfer", 100, "USDC", "--to", shop.account),
        ]
        run = lambda wallet: [wallet.attempt(*it, "--request-id", it[0]).kind for it in requests]
        if run(payer) + on_ledger(payer, poor) != ["refused"] * 6:
            raise Broken("a request was not refused")
        lib.VEIL = VEIL
        standby = payer.restored("standby")
        standby("fund", 1000, "USDC")
        standby("faucet", 1000, "USDC", "--wait")
        again = run(standby)
        check(again == ["refused"] * 4, f"another folder says {again}")
        check(run(payer) == again, "the first folder changed its answer")
        rich = poor.restored("rich")
        rich("fund", 1000, "USDC", 1, "FEE")
        again = on_ledger(standby, rich)
        check(
            again == ["refused"] * 2, f"of a tombstone on the ledger, another folder says {again}"
        )
        lib.VEIL = os.environ["VEIL_OLD"]
        return "each refusal binds"


main(scenario)
