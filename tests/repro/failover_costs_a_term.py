"""A new leader of the sequencers must cost an exchange nothing.

A maker quotes, and its daemon is paused, so that it could state nothing to a new term. The sequencers' leader is killed or
paused while a taker keeps buying. Every purchase must trade once at the quote's price. `control` leaves the sequencers alone.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import signal_child
from orders_market import *

TAKERS, PURCHASES = 4, 10


def scenario():
    with cluster() as c:
        maker, taker = map(Daemon, c.funded(maker="900 ETH 9 FEE", taker="2000000 USDC 90 FEE"))
        maker.quote(ask(2000, 800))
        signal_child(maker.child, signal.SIGSTOP)
        member, bought = c.leader("exchange")["name"], 0

        def buy(_):
            return [place(taker, "buy", 1, 2000, must=False, ioc=True) for _ in range(PURCHASES)]

        for fault in c.kill, c.pause, c.kill:
            leader = c.leader("sequencer")
            with ThreadPoolExecutor(TAKERS) as pool:
                purchases = pool.map(buy, range(TAKERS))
                until(lambda least=bought + TAKERS: len(fills(taker)) >= least, "fills", 10, 0.005)
                CONTROL or fault(leader)
            for purchase in [it for some in purchases for it in some] + buy(None):
                bought += 1
                if purchase.json.get("filled") != "1":
                    return check(False, f"at a {fault.__name__}, a purchase is {brief(purchase)}")
            c.resume()
            if fault == c.kill and not CONTROL:
                c.start(leader)
            until(lambda: not any(it["waiting_for"] for it in c.nodes("sequencer")), "replicas")

        check(c.leader("exchange")["name"] == member, "the exchange has another leader")
        maker.child.send_signal(signal.SIGCONT)
        for daemon in maker, taker:
            until(lambda it=daemon: len(fills(it)) >= bought, "fills")
            check(
                len(fills(daemon)) == bought, f"{bought} purchases made {len(fills(daemon))} fills"
            )
    return "the exchange kept its term and its quotes"


main(scenario)
