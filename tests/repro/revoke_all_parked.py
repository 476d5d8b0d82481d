"""An earlier `exit` has left a note parked, and the trader goes on with new funds. `revoke --all` must still end the open offer."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        maker, taker = c.funded(maker="100 USDC 4 FEE", taker="1 ETH 1 FEE")
        maker("offer", "--give", 10, "USDC", "--get", 1, "ETH", "--out", c.scratch / "earlier.json")
        # These notes are in no final batch yet, so this revokes their keys, which parks them.
        maker("exit", "--force", *(["--wait"] if CONTROL else []))
        c.blocks(25)
        maker("fund", 50, "USDC")
        offer = c.scratch / "offer.json"
        maker("offer", "--give", 50, "USDC", "--get", 1, "ETH", "--out", offer)
        print("exiting:", show(maker.held("exiting")))
        tries = [maker.attempt("revoke", "--all") for _ in range(3)]
        taken = taker.attempt("accept", offer)
        print([(it.code, it.message.split("\n")[0]) for it in tries])
        check(
            tries[-1].code == 0 and taken.code == 1,
            f"`revoke --all` exits {[it.code for it in tries]} in three tries with a healthy operator, and `accept` then gives {taken['outcome']}",
        )
        return "the offer was ended"


main(scenario)
