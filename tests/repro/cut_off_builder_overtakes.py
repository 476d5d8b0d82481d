"""All sequencers go back to a backup while a builder that is cut off holds a later batch, proven. It must not break a receipt that they give afterwards."""

from overtaking import *


def scenario():
    with fleet(builder=2) as c:
        c.stop("builder-0", "builder-1")
        to_sequencers, (to_ledger,) = (
            reroute(c, "builder-0", it) for it in ("sequencer", "ledger")
        )
        c.start("builder-0")
        c.trading()
        return restore_behind_builder(c, to_sequencers, to_ledger, absent="builder-1")


main(scenario)
