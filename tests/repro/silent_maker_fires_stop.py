"""A failover fires a stop, because a maker is silent for over four seconds.

A quote bids 2,000, a plain order bids 1,500, and a stop waits at 1,900. The maker's daemon is paused, which ends no quote, and the
exchange's leader dies. The stop must wait until an ask shows that the market has fallen. With `control` no leader dies, and the
maker cancels its quote before that ask.
"""

from lib import signal_child
from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        funds = {name: "5 ETH 100000 USDC 10 FEE" for name in ("maker", "low", "holder")}
        maker, low, holder = map(Daemon, c.funded(**funds))
        maker.quote(ask(2000, 5, name="bid", side="buy"))
        place(low, "buy", 5, 1500)
        stop = place(holder, "sell", 1, 1400, stop="1900")["id"]

        signal_child(maker.child, signal.SIGSTOP)
        if not CONTROL:
            c.kill(c.leader("exchange"))
            until(lambda: book(low)[0] == "1500", "book without the quote", 30)
        time.sleep(7)
        shown = order(holder, stop)
        check(shown["filled"] == "0", f"nobody has moved a price, and the stop is {brief(shown)}")
        if CONTROL:
            maker.child.send_signal(signal.SIGCONT)
            maker.post("/cancel", all=True)
        place(low, "sell", 1, 1850)
        has_sold = within(20, lambda: order(holder, stop)["filled"] == "1")
        maker.child.send_signal(signal.SIGCONT)
        check(has_sold, "an ask stands below the stop, which still waits")
    return "the stop waited for the market, and not for the failover"


main(scenario)
