"""An `accept` is killed before its swap arrives. A second folder repeats the request id while its own offer or order
holds the funds. The first folder then runs `balance`. The swap must settle once, and both folders must then say so."""

from patient import *
from withholding import killed_at


def play(c, holder):
    phone, maker = c.funded(**{holder: "100 USDC 1 FEE", f"{holder}-maker": "1 ETH 1 FEE"})
    phone("fund", 1, "FEE")
    buy = ("buy", 1, "ETH/USDC", "--price", 100)
    if holder == "offer":
        own = c.scratch / "own.json"
        steadily(phone, "offer", "--give", 100, "USDC", "--get", 2, "ETH", "--out", own)
    else:
        # This leaves the funds on a note that the same order can use again with no move.
        steadily(phone, *buy)
        steadily(phone, "cancel", "--all")
    c.settle(phone)
    c.blocks(8)
    laptop = phone.restored(f"{holder}-laptop")
    # The order's note has no FEE, so only a swap that brings some needs no move.
    give = (1, "ETH") if holder == "offer" else ("0.5", "FEE")
    file = c.scratch / f"{holder}.json"
    steadily(maker, "offer", "--give", *give, "--get", 80, "USDC", "--out", file)

    request = ("accept", file, "--request-id", "deal-7")
    killed_at(laptop, request, 0)
    if holder == "order":
        steadily(phone, *buy)
    if (said := phone.attempt(*request))["error"]["code"] != "funds_locked":
        raise Broken(f"the {holder} did not hold the funds")
    if holder == "order":
        steadily(phone, "cancel", "--all")
    laptop("balance")

    got = maker.held().get("USDC", 0)
    again = [outcome(it, *request)["outcome"] for it in (phone, laptop)]
    check(
        (got, again) == (80, ["done"] * 2) and said.kind != "refused",
        f"beside an {holder}, `accept` was {said.kind}, and the maker then got {got} USDC; reruns say {again}",
    )


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        for holder in ("offer", "order"):
            play(c, holder)
        return "each swap settled once"


main(scenario)
