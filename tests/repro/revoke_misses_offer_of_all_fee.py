"""A wallet offers all its FEE, which leaves none for a move. `revoke` on its other device must end that offer, or not say `done`."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        laptop, taker = c.funded(laptop="2 FEE" if CONTROL else "1 FEE", taker="5 ETH 1 FEE")
        phone, file = laptop.restored("phone"), c.scratch / "offer.json"
        offer = lambda fee: ("offer", "--give", fee, "FEE", "--get", 1, "ETH", "--out", file)
        made = laptop.attempt(*offer("0.9996"))
        if made.code:
            check(not CONTROL and "too few fee tokens" in made.message, made.message)
            # The most that leaves the fee of a move.
            laptop(*offer("0.9988"))
        revoked = phone.attempt("revoke")
        c.accepting()
        taken = taker.attempt("accept", file)
        check(revoked.code == 0, f"`revoke` gave {revoked.code}: {revoked.message}")
        check(
            taken.kind == "failed" and "or revoked" in taken.message,
            f"after `revoke`, `accept` gave {taken.code}: {taken.message}",
        )
        return "the offer was revoked"


main(scenario)
