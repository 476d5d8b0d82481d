"""A posting builder that hears provers' check-ins but never gets their proofs (an MTU black hole on that path) must give way
to the builder that does get them (S3, B1). The control does the same to the builder that does not post. Needs root, nft and rig.py."""

from rig import *

isolate()
from raw import Raw


def scenario():
    with rig(disks=False, ledger=1, gateway=1, prover=1, builder=2) as c:
        owner, poster = Raw(c), c.poster()
        other = next(name for name in c.named("builder") if name != poster)
        c.cut(c.named("prover"), [other if CONTROL else poster], "out", "meta length > 1400 drop")
        height = lambda: c.ledger("status")["height"]
        if not within(60, owner.withdraw, 1):
            raise Broken("no trade got a receipt")
        deadline = height() + 50
        until(lambda: owner.final_actions() or height() > deadline + 3, "the deadline", 300, 0.5)
        status, proven = (
            c.status(),
            {name: c.log(name).count('"message":"proven"') for name in (poster, other)},
        )
        say(status["batches"], status["refusing"], "proofs taken:", proven)
        check(
            owner.final_actions(),
            f"the receipt is past its deadline, and {c.poster()} still posts, though only {other} gets proofs",
        )
        return "the receipt settled in time"


main(scenario)
