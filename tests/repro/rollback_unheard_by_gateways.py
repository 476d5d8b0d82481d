"""A confirmed cancel must hold if the exchange goes back to a snapshot, even if no gateway ran in between. In the control the gateway runs throughout."""

from snapshots import *


def scenario():
    with two_orders() as (c, exchange):
        away = [] if CONTROL else ["gateway-0"]
        c.stop(*away)
        exchange.cancel_after_snapshot()
        with exchange.stopped():
            exchange.go_back()
            c.start(*away)
        return exchange.check_cancel_held()


main(scenario)
