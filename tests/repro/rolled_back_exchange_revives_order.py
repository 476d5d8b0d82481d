"""A confirmed cancel must hold, even if the exchange goes back to a snapshot of its whole file system, and ran for only a moment after that."""

from snapshots import *


def scenario():
    with two_orders() as (_, exchange):
        exchange.cancel_after_snapshot()
        with exchange.stopped():
            if not CONTROL:
                exchange.go_back()
        return exchange.check_cancel_held()


main(scenario)
