"""A sequencer that has not heard from the ledger must leave the ledger's counts out of its metrics, and not show them as zero."""

from fleet import *


def scenario():
    with fleet() as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        final, group = c.status()["batches"]["final"], c.named("sequencer")
        if not CONTROL:
            c.stop("ledger-0")
        c.stop(*group), c.start(*group), c.ready(*group)
        time.sleep(2)
        text = c.http(c.leader("sequencer")["name"], "/metrics")[1]
        shown = [line for line in text.splitlines() if line.startswith("veil_batches")]
        say(shown, c.status()["batches"])
        check(
            not [line for line in shown if line.endswith(" 0")],
            f"{final} batch is final, and the leader's metrics say {shown}",
        )
        check(c.status()["batches"]["proven"] != 0, "`cluster status` says 0 proven")
        return "no unknown count is shown as zero"


main(scenario)
