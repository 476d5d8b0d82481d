"""A confirmed cancel must hold, even if the exchange goes back to a snapshot of its whole file system while every other node restarts too."""

from snapshots import *


def scenario():
    with two_orders() as (c, exchange):
        exchange.cancel_after_snapshot()
        with exchange.stopped(*(name for name in c.running if name != EXCHANGE)):
            if not CONTROL:
                exchange.go_back()
        c.accepting()
        c.operator("orders", "resume")
        return exchange.check_cancel_held()


main(scenario)
