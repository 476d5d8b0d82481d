"""VEIL_OLD (0.5.0) sends a withdrawal, which is still on its way when an upgraded folder repeats its request id.
It then arrives. The request must be paid once, whichever notes the two chose."""

import lib
from withholding import *


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        (laptop,) = c.funded(laptop="1000 USDC 1 FEE")
        shop, standby = c.wallet("shop"), laptop.restored("standby")
        request = ("withdraw", 100, "USDC", "--to", shop.account, "--request-id", "bill")
        late = killed_at(laptop, request, 0)
        lib.VEIL = VEIL
        c.down(), c.up(), c.operator("upgrade")
        # The planner prefers this note to the one that the first folder chose.
        standby("fund", 50000, "USDC", 5, "FEE")
        standby(*request)
        late.deliver()
        c.settle(standby)
        check((paid := on_ledger(shop, "USDC")) == 100, f"a request for 100 USDC paid {paid}")
        return "the request was paid once"


main(scenario)
