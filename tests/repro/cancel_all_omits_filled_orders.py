"""A trader has 400 open orders that have each traded a part, and cancels them all. The answer must show each with its fill. It is a race, so the exchange gets one core and the daemon another. In the control there are 200."""

from contextlib import suppress

from patient import *

ORDERS = 200 if sys.argv[1:] == ["control"] else 400


def pin(pid, core):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), {core})


def scenario():
    with cluster("4s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="1000 ETH 50 FEE", taker="1000000 USDC 50 FEE")
        selling, buying = Daemon(maker), Daemon(taker)
        for n in range(ORDERS):
            placed(selling, side="sell", amount="1", price=str(3000 - n))
            placed(buying, side="buy", amount="0.25", price="3000", ioc=True)
        cores = sorted(os.sched_getaffinity(0))
        pin(c.nodes("exchange")[0]["pid"], cores[0])
        pin(selling.child.pid, cores[-1])
        told = selling.post("/cancel", all=True)
        shown = sum(Decimal(order["filled"]) for order in told["orders"])
        sold, ended, listed = (
            1000 - maker.held()["ETH"],
            len(told["ended_orders"]),
            len(told["orders"]),
        )
        found = f"the cancel ended {ended} orders and lists {listed}, with {shown:f} of the {sold:f} ETH sold"
        check(ended == listed == ORDERS and shown == sold, found)
        return found


main(scenario)
