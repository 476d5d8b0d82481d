"""An exchange goes back to a snapshot while the only gateway that knows better is dead. A confirmed cancel must hold if it restarts before it has given that one up. In the control it does not restart."""

from snapshots import *
from taking import fills


def scenario():
    with one_order(gateway=2) as (c, exchange):
        # As one that is added later.
        c.kill("gateway-0")
        for mark in c.home("gateway-0").rglob("mark-*"):
            mark.unlink()
        exchange.cancel_after_snapshot()
        with exchange.stopped():
            exchange.go_back()
            c.kill("gateway-1")
            c.start("gateway-0")
            c.ready("gateway-0")
        if not CONTROL:
            with exchange.stopped():
                pass
        check(not fills(exchange.taker), "the cancelled order came back")
        return "the cancel held"


main(scenario)
