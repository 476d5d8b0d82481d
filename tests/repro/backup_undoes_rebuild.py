"""One sequencer of three is restored from a backup that is older than a `cluster rebuild`: it must only catch up."""

from fleet import *


def scenario():
    with fleet() as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
        c.quiet(alice, bob)
        sequencers = c.named("sequencer")

        def restart(name):
            c.stop(name), c.start(name), c.ready(name)

        for _ in range(8):
            restart(c.leader("sequencer")["name"])
        while c.leader("sequencer")["name"] == "sequencer-2":
            restart("sequencer-2")
        c.back_up("sequencer-2")
        c.trading()
        alice("withdraw", 5, "USDC", "--wait")
        c.quiet(alice)

        c.kill(*sequencers), c.wipe(*sequencers), c.start(*sequencers)
        c.rebuild("--yes")
        if CONTROL:
            c.back_up("sequencer-2", "later")
        c.trading()
        bob("withdraw", 20, "USDC")
        c.stop(
            *sequencers
        )  # With the other two running, the old backup wins only some of the elections.
        c.restore("sequencer-2", "later" if CONTROL else "backup")
        c.start(*sequencers)
        time.sleep(5)
        say("status:", c.status()["refusing"] or "Taking trades")
        c.settle(bob)
        check(
            rows(bob)[0][2] == "final",
            f"a receipt from after the rebuild is {rows(bob)[0][2]}, once one replica was restored",
        )
        return "the restored replica caught up"


main(scenario)
