"""An `offer` is killed before its move arrives. A second folder, whose FEE is all in an offer, repeats the request id and is `refused`.
The first folder then runs `balance`. No folder may make the refused offer."""

from patient import *
from withholding import killed_at

CONTROL = sys.argv[1:] == ["control"]  # The first folder has sent nothing.


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        phone, taker = c.funded(phone="100 USDC 1 FEE", taker="1 ETH 1 FEE")
        steadily(
            phone, "offer", "--give", "0.9988", "FEE", "--get", 9, "ETH", "--out", c.scratch / "a"
        )
        c.settle(phone)
        laptop, file = phone.restored("laptop"), c.scratch / "offer.json"
        request = ("offer", "--give", 80, "USDC", "--get", 1, "ETH", "--out", file)
        request += ("--request-id", "deal-7")
        if not CONTROL:
            killed_at(laptop, request, 0)
        if (first := outcome(phone, *request)).kind != "refused":
            raise Broken(f"the repeat was not refused: {first.out}")
        laptop("balance")
        again = outcome(phone, *request)["outcome"]
        is_taken = file.exists() and taker.attempt("accept", file).code == 0
        check(
            again == "refused" and not is_taken,
            f"`offer` was refused, its rerun in that folder is {again}, and the taker holds {show(taker.held())}",
        )
        return "the refused offer was never made"


main(scenario)
