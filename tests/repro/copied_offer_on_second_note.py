"""An `offer` with a request id dies just after its move. The folder is copied, the move's note is spent, and both folders run the request again. At most one offer may be taken."""

from halfway import *

OFFER = ("offer", "--give", 1, "ETH", "--get", 2000, "USDC", "--request-id", "x", "--out")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 1, "--exchange-members", 1) as c:
        first, taker = c.funded(first="10 ETH 5 FEE", taker="9000 USDC 5 FEE")
        file = c.scratch / "offer"
        Halfway(c, first, *OFFER, file).kill()
        first("balance")
        copy = first.copy("copy")
        steadily(first, "revoke", "--all")
        for folder in (first, copy):
            file.unlink(missing_ok=True)
            c.accepting()
            told = outcome(folder, *OFFER, file)
            print(told.code, told.message)
            if not told.code:
                c.accepting()
                outcome(taker, "accept", file)
        sold = 10 - first.held()["ETH"]
        check(sold <= 1, f"one request to offer 1 ETH sold {sold}")
        return "it sold no more than it offered"


main(scenario)
