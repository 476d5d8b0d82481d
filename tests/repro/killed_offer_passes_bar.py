"""An `offer` is killed before its move arrives. A second folder, whose FEE is all in an offer, repeats the request id and fails.
The first folder then runs `balance`. Whatever offers the two folders then make under that id, only one may be taken."""

from patient import *
from withholding import killed_at


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        phone, taker = c.funded(phone="200 USDC 1 FEE", taker="2 ETH 1 FEE")
        steadily(
            phone, "offer", "--give", "0.9988", "FEE", "--get", 9, "ETH", "--out", c.scratch / "a"
        )
        c.settle(phone)
        laptop, file = phone.restored("laptop"), c.scratch / "offer.json"
        request = ("offer", "--give", 80, "USDC", "--get", 1, "ETH", "--out", file)
        request += ("--request-id", "deal-7")
        killed_at(laptop, request, 0)
        if (first := outcome(phone, *request)).kind != "failed":
            raise Broken(f"the repeat did not fail: {first.out}")
        laptop("balance")
        for wallet in phone, laptop:
            file.unlink(missing_ok=True)
            check(not outcome(wallet, *request).code, "a rerun made no offer")
            taker.attempt("accept", file)
        held = taker.held()
        check(held == {"ETH": 1, "USDC": 80}, f"the taker holds {show(held)}")
        return "the offer was taken once"


main(scenario)
