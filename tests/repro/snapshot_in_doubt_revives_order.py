"""An exchange goes back to a snapshot that was taken while it awaited a silent gateway. The other gateway, which had been out of touch, has heard of a later cancel. In the control it was never out of touch."""

from snapshots import *


def scenario():
    with one_order(gateway=2) as (c, exchange):
        if not CONTROL:
            c.stop("gateway-0")
            time.sleep(7)  # Longer than a mark stays level.
        with exchange.stopped():
            c.stop("gateway-1")
            if not CONTROL:
                c.start("gateway-0")
                c.ready("gateway-0")
        time.sleep(1)
        c.signal(signal.SIGSTOP, EXCHANGE)
        exchange.save()
        c.signal(signal.SIGCONT, EXCHANGE)
        time.sleep(1.5)
        exchange.maker("cancel", exchange.order)
        time.sleep(3)
        c.kill(EXCHANGE)
        exchange.go_back()
        c.start("gateway-1")
        c.ready("gateway-1")
        c.start(EXCHANGE)
        exchange.serving()
        c.trading()
        return exchange.check_cancel_held()


main(scenario)
