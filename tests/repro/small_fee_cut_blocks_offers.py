"""The operator lowers the fee from the default 0.0008 to 0.0007 FEE. An offer from before must still be taken, at the lower fee (K5).

The control lowers it to 0.0006."""

from lib import *

FEE = "0.0006" if "control" in sys.argv[1:] else "0.0007"


def scenario():
    with cluster("1s") as c:
        maker, taker = c.funded(maker="10 T0 1 FEE", taker="100 USDC 1 FEE")
        offer = c.scratch / "offer.json"
        c.accepting()
        maker("offer", "--give", 1, "T0", "--get", 5, "USDC", "--out", offer)
        c.operator("set-fee", FEE)
        until(lambda: c.operator("status")["fee"] == FEE, "new fee", 300, 0.5)
        c.blocks(6)
        before = taker.held(fee=True)["FEE"]
        for _ in range(3):
            c.accepting()
            if not (taken := taker.attempt("accept", offer)).code:
                return f"the offer was taken after the fee fell to {FEE}"
        if "fee" not in taken.message:
            raise Broken(f"accept gave {taken.code}: {taken.message}")
        spent, listed = before - taker.held(fee=True)["FEE"], len(maker("balance")["offers"])
        check(
            False,
            f"after the fee fell to {FEE}, three tries to take an open offer were refused, and cost {spent} FEE. "
            f"Its maker still lists {listed} offer: {taken.message}",
        )


main(scenario)
