"""The provers' link to the posting builder starts to drop large packets just after a batch is proven, so its group's proof cannot be delivered. The other builder is sound, and must take over. It never does, and the receipt is late.

In the control that link drops every packet. Needs root and `nft`.
"""

from rig import *

isolate()
WATCHED_S = 55


def scenario():
    with rig(disks=False, ledger=1, sequencer=1, gateway=1, builder=2) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.quiet(alice)
        poster, provers = c.poster(), c.named("prover")
        seen = c.log(poster).count('"proven"'), c.log(poster).count('"aggregated"')
        alice("withdraw", 1, "ETH")
        until(lambda: c.log(poster).count('"proven"') > seen[0], "proof", 60, 0.002)
        # This keeps the group's proof from slipping through while the rule is added.
        c.signal(signal.SIGSTOP, *provers)
        c.cut(provers, [poster], "out", "drop" if CONTROL else "meta length gt 1400 drop")
        c.signal(signal.SIGCONT, *provers)
        if c.log(poster).count('"aggregated"') > seen[1]:
            raise Broken("the group's proof came before the fault")

        def status():
            return alice.history("withdrawal")[0]["status"]

        within(WATCHED_S, lambda: status() in SETTLED, 2)
        say(c.status()["batches"], c.status()["refusing"])
        check(
            status() == "final",
            f"{WATCHED_S} blocks after the fault the withdrawal is {status()}, "
            f"and {'the same' if c.poster() == poster else 'the other'} builder posts",
        )
        return "the other builder took over, and the receipt was on time"


main(scenario)
