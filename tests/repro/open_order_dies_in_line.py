"""After a failover, `veil wallet buy` says that its order is open and exits. The order then ends as `would_take`, untraded.

A maker's daemon is 3 s late for the new leader, so the order waits in line, signed without fees as the book showed no ask.
`control` does not pause the maker.
"""

from lib import signal_child
from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        maker, buyer = c.funded(maker="100 ETH 10 FEE", buyer="90000 USDC 9 FEE")
        maker = Daemon(maker)
        maker.quote(ask(2000))
        leader = c.leader("exchange")
        if not CONTROL:
            signal_child(maker.child, signal.SIGSTOP)
        c.kill(leader)
        threading.Timer(3, maker.child.send_signal, [signal.SIGCONT]).start()
        time.sleep(0.5)
        placed = buyer("buy", 1, "ETH/USDC", "--price", 2000)
        time.sleep(6)
        after = buyer("orders", placed["id"])
        check(
            after["status"] in ("open", "filled"),
            f"buy said {brief(placed)}. Nobody cancelled it, and it is {brief(after)}, with the book at {book(maker)}",
        )
    return f"the order was {brief(placed)}, and is {brief(after)}"


main(scenario)
