"""An exchange's leader loses the ledger, which the other members keep, and the fee falls. It must hand over (R7), so that orders at the new fee are taken. Needs root, nft and rig.py."""

from rig import *
from taking import buy

isolate()


def scenario():
    with rig(disks=False, ledger=1, sequencer=1, gateway=1, prover=1, exchange=3) as c:
        (alice,) = c.funded(alice="5000 USDC 1 FEE")
        deaf = c.lead("exchange")
        c.cut([deaf], ["ledger-0"])
        starts = c.operator("set-fee", "0.0004")["from_block"]
        until(lambda: c.ledger("status")["final_height"] > starts + 5, "new fee", 120, 1)
        if check(within(60, lambda: c.lead("exchange") != deaf), "it kept the lead"):
            buy(alice, 1)
        return "the lead moved, and an order was taken"


main(scenario)
