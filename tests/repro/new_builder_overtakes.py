"""The same as `cut_off_builder_overtakes`, but the builder has joined since the backup, which therefore does not wait for it."""

from overtaking import *


def scenario():
    with fleet(builder=2) as c:
        c.stop("builder-0", "builder-1")
        to_sequencers, (to_ledger,) = (
            reroute(c, "builder-0", it) for it in ("sequencer", "ledger")
        )
        # Sequencers that all start forget a builder that stays silent.
        c.stop(*c.named("sequencer"))
        c.start(*c.named("sequencer"), "builder-1")
        c.trading(180)
        return restore_behind_builder(c, to_sequencers, to_ledger, absent="builder-0")


main(scenario)
