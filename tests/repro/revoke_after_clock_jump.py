"""An offer that `revoke` passed over, because the leading sequencer's clock was ahead for a moment, can still be taken."""

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        clock = Clock(c)
        for node in c.nodes("sequencer"):
            stop(c, node)
            start(c, node, clock.env if node["name"].endswith("0") else None)
        make_lead(c, c.nodes("sequencer")[0]["name"])
        c.accepting()
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="1 ETH 1 FEE")
        offer = c.scratch / "offer.json"
        alice("offer", "--give", 100, "USDC", "--get", 1, "ETH", "--out", offer)
        make_lead(c, c.nodes("sequencer")[0]["name"])

        # One node's clock is two hours ahead while the maker looks at her balance, and is then put right.
        clock.impose(0 if CONTROL else 7200)
        alice("balance")
        clock.impose(0)

        balance = alice("balance")
        print(
            "balance:",
            len(balance["offers"]),
            "offers, in_offers",
            show(amounts(balance["in_offers"])),
        )
        revoked = alice.attempt("revoke")
        print("revoke:", revoked.code, revoked.out.strip()[:300])
        taken = bob.attempt("accept", offer)
        print("accept:", taken.code, taken.message[:200])
        if taken.code == 0:
            check(
                revoked.code != 0,
                f"`revoke` was done, and the offer was then taken: the maker holds {show(alice.held())}",
            )
            check(
                balance["offers"],
                "`balance` listed no offer and set nothing aside, though the offer could be taken",
            )
        return "the offer was listed until it was revoked, and could not be taken afterwards"


main(scenario)
