"""VEIL_OLD (0.5.0) refuses an offer for too few funds. Another folder then repeats its request id, and makes it.
After the upgrade, a repeat in a third folder must report that offer, and leave it open. In the control nothing was refused."""

import lib
from patient import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    old = lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("2s", "--sequencers", 1, "--exchanges", 0) as c:
        laptop, buyer = c.funded(laptop="10 USDC 1 FEE", buyer="5 ETH 1 FEE")
        standby, file = laptop.restored("standby"), c.scratch / "offer.json"
        offer = ("offer", "--give", 50, "USDC", "--get", 1, "ETH", "--request-id", "sale", "--out")
        if not CONTROL and outcome(laptop, *offer, file).kind != "refused":
            raise Broken("the first try was not refused")
        standby("fund", 1000, "USDC")
        standby(*offer, file)
        lib.VEIL = VEIL
        laptop("balance")
        again = outcome(laptop.restored("phone"), *offer, c.scratch / "again.json")
        taken = outcome(buyer, "accept", file)
        lib.VEIL = old
        check(
            again.code == taken.code == 0,
            f"an offer was done, but its repeat is {again.kind or 'done'}, "
            f"and accepting it is {taken.kind or 'done'}",
        )
        return "the repeat reported the offer, which was then taken"


main(scenario)
