"""The operator raises the fee from the default 0.0008 to 0.0009 FEE. An offer from before can then never be taken (K5).

The control raises it to 0.001."""

from lib import *

FEE = "0.001" if "control" in sys.argv[1:] else "0.0009"


def scenario():
    with cluster("1s") as c:
        maker, taker = c.funded(maker="10 T0 1 FEE", taker="100 USDC 1 FEE")
        offer = c.scratch / "offer.json"
        c.accepting()
        maker("offer", "--give", 1, "T0", "--get", 5, "USDC", "--out", offer)
        c.operator("set-fee", FEE)
        until(lambda: c.operator("status")["fee"] == FEE, "new fee", 300, 0.5)
        c.blocks(6)
        c.accepting()
        taken = taker.attempt("accept", offer)
        if taken.code and "fee" not in taken.message:
            raise Broken(f"accept gave {taken.code}: {taken.message}")
        check(taken.code, f"an offer from before was taken after the fee rose to {FEE}")
        return "the rise ended the offer"


main(scenario)
