"""A wallet with no FEE offers USDC for some. `revoke` on its other device must end that offer, or not say `done`."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        laptop, taker = c.funded(laptop="1000 USDC" + " 1 FEE" * CONTROL, taker="50 FEE")
        phone, file = laptop.restored("phone"), c.scratch / "offer.json"
        laptop("offer", "--give", 500, "USDC", "--get", 1, "FEE", "--out", file)
        # The owner thinks better of the price, and gets fee tokens from the faucet.
        phone("fund", 5, "FEE")
        revoked = phone.attempt("revoke")
        print("revoke:", revoked.code, revoked.json)
        taken = taker.attempt("accept", file)
        check(revoked.code == 0, f"`revoke` gave {revoked.code}: {revoked.message}")
        check(
            taken.kind == "failed" and "or revoked" in taken.message,
            f"after `revoke`, `accept` gave {taken.code}: {taken.message}",
        )
        return "the offer was revoked"


main(scenario)
