"""The only gateway that an exchange has heard from dies, and the exchange restarts on its own disks beside a new one. Its book must return (E10). In the control the old gateway runs."""

from snapshots import *
from taking import fills


def scenario():
    with one_order(gateway=2) as (c, exchange):
        with exchange.stopped("gateway-0"):
            for mark in c.home("gateway-0").rglob("mark-*"):
                mark.unlink()
            if not CONTROL:
                c.kill("gateway-1")
        c.ready("gateway-0")
        check(fills(exchange.taker), "the order is cancelled")
        return "the book returned"


main(scenario)
