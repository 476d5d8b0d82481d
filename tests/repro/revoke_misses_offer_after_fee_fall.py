"""`revoke` ends all of an owner's offers, also those of other devices. Alice has too little FEE for a move, so her offer stands on the note that she has. The fee falls, and she runs `revoke` on her second device. Nobody may take the offer after that is done. In the control the fee stays."""

from clients_common import *


def scenario():
    with cluster("500ms", *SMALL) as c:
        alice, bob = c.funded(alice="10 ETH 0.001 FEE", bob="9000 USDC 5 FEE")
        file = c.scratch / "offer.json"
        alice("offer", "--give", 10, "ETH", "--get", 2000, "USDC", "--out", file)
        CONTROL or c.operator("set-fee", "0.0004")
        c.blocks(60)
        c.accepting()

        alice.restored("laptop")("revoke")
        taken = bob.attempt("accept", file)
        if taken.code and taken["error"]["code"] != "already_taken":
            raise Broken(f"accept gave {taken.code}: {taken.message}")
        check(taken.code, "`revoke` was done, and the offer then sold 10 ETH")
        return "the revoked offer could not be taken"


main(scenario)
