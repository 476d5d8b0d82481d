"""An exchange starts while one of two gateways is dead. Its book must return if the other was in touch until it stopped (E10), but not if the dead one alone can know of a cancel."""

from snapshots import *
from taking import fills


def scenario():
    with one_order(gateway=2) as (c, exchange):
        c.kill("gateway-0")
        with exchange.stopped():
            pass
        check(fills(exchange.taker), "a dead gateway emptied the book")

        exchange.cancel_after_snapshot()
        with exchange.stopped():
            exchange.go_back()
            c.kill("gateway-1")
            c.start("gateway-0")
        c.ready("gateway-0")
        check(not fills(exchange.taker), "the cancelled order came back")
        return "the book returned, and the cancel held"


main(scenario)
