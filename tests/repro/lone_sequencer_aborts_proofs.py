"""On a default cluster, with a builder inside each sequencer, one follower loses its links to the other two sequencers. Provers still
reach all three. Receipts must settle. The control cuts it off from the prover too. Needs root, nft and rig.py."""

from rig import *

isolate()


def scenario():
    with rig(disks=False, ledger=1, gateway=1, prover=1) as c:
        c.ready(*c.running)
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        group, busy = c.named("sequencer"), (c.lead("sequencer"), c.poster())
        lone = next(name for name in group if name not in busy)
        c.cut([lone], group + (c.named("prover") if CONTROL else []))
        c.blocks(6), c.trading()
        until(lambda: not alice.attempt("withdraw", 5, "USDC").code, "withdrawal", 60, 1)
        height = lambda: c.ledger("status")["height"]
        end = height() + (120 if "long" in sys.argv else 40)
        while rows(alice)[0][2] not in ("final", "late") and height() < end:
            time.sleep(1)
        aborted = c.log("prover-0").count('"abandoned"')
        say(rows(alice), c.status()["refusing"], {n: c.metric(n, "veil_posting") for n in group})
        if check(
            aborted < 20,
            f"the cut-off follower {lone} had the prover abandon {aborted} jobs, and the withdrawal is still {rows(alice)[0][2]}",
        ):
            c.settle(alice)
        return "the receipt settled"


main(scenario)
