"""An exchange's leader loses the ledger, and the fee falls. Orders must trade at the new fee. Needs root, nft and rig.py."""

from patient import steadily
from rig import *
from taking import take

isolate()


def scenario():
    with rig(disks=False, ledger=1, sequencer=1, gateway=1, prover=1, exchange=3) as c:
        alice, bob = c.funded(alice="5000 USDC 1 FEE", bob="5 ETH 1 FEE")
        deaf = c.lead("exchange")
        c.cut([deaf], ["ledger-0"])
        starts = c.operator("set-fee", "0.0004")["from_block"]
        until(lambda: c.ledger("status")["final_height"] > starts + 5, "new fee", 120, 1)
        steadily(bob, "sell", 1, "ETH/USDC", "--price", 2000)
        check(take(alice) == "1", "the orders did not trade")
        fees = [row["fee"] for row in alice.history("trade")]
        check(fees == ["0.0004"], f"the taker paid {fees}")
        return "orders traded at the new fee"


main(scenario)
