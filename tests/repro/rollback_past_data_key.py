"""A confirmed cancel must hold if the exchange's machine goes back to a snapshot from before `rotate-key data`. The gateway runs throughout. In the control no key is replaced."""

from snapshots import *


def scenario():
    with one_order() as (c, exchange):
        exchange.cancel_after_snapshot()
        if not CONTROL:
            c.operator("rotate-key", "data")
        c.blocks(3)
        with exchange.stopped():
            exchange.go_back()
        return exchange.check_cancel_held()


main(scenario)
