"""A wallet with no FEE makes an offer under a request id, which is taken. A copy of its folder must not make it again."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]  # It can pay for a move.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        maker, taker = c.funded(maker="1000 USDC" + " 1 FEE" * CONTROL, taker="50 FEE")
        terms, codes = ("--give", 100, "USDC", "--get", "0.0004", "FEE"), []
        for n, folder in enumerate((maker, maker.copy("copy"))):
            file = c.scratch / f"{n}.json"
            codes.append(outcome(folder, "offer", *terms, "--request-id", "r", "--out", file).code)
            if not codes[-1]:
                c.accepting()
                outcome(taker, "accept", file)
        told = codes, 1000 - maker.held()["USDC"]
        check(told in (([0, 0], 100), ([1, 1], 0)), f"statuses and the USDC sold were {told}")
        return "the offer was made at most once"


main(scenario)
