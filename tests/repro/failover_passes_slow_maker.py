"""A new term of an exchange triggers stops, and lets takers trade, past a quote whose maker is slow.

A quote bids 2,000, a plain order bids 1,500, and a stop waits at 1,900. The maker's daemon is paused while the exchange gets a
new leader, and for 1.5 s more. Meanwhile another trader sells with a limit of 1,400. It must get 2,000, and the stop must wait.
`control` does not pause the maker.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import signal_child
from orders_market import *


def scenario():
    with cluster() as c:
        funds = {name: "5 ETH 100000 USDC 10 FEE" for name in ("maker", "low", "holder", "seller")}
        maker, low, holder, seller = map(Daemon, c.funded(**funds))
        maker.quote(ask(2000, 5, name="bid", side="buy"))
        place(low, "buy", 5, 1500)
        place(seller, "sell", "0.1", 1400, ioc=True)
        stop = place(holder, "sell", 1, 1400, stop="1900")["id"]

        leader = c.leader("exchange")
        if not CONTROL:
            signal_child(maker.child, signal.SIGSTOP)
        c.kill(leader)
        if not CONTROL:
            shown = lambda: low.get("/book?market=ETH/USDC", must=False)
            until(lambda: not (it := shown()).code and it["bid"] != "2000", "new leader", 10)
        with ThreadPoolExecutor() as pool:
            sale = pool.submit(place, seller, "sell", 1, 1400, ioc=True)
            time.sleep(1.5)
            maker.child.send_signal(signal.SIGCONT)
        sold = sale.result()
        until(lambda: book(low)[0] == "2000", "bid of 2000", 10)
        shown = order(holder, stop)
        check(shown["stop"] == "1900", f"with a bid of 2000, the stop at 1900 is {brief(shown)}")
        check(sold["average_price"] == "2000", f"with a bid of 2000, a sale is {brief(sold)}")
    return "a new leader waits for the quotes that it inherits"


main(scenario)
