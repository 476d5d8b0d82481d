"""A stop that is triggered and has not traded must still be the taker under the next leader.

Only a leader of VEIL_OLD (0.6.0) can be held in that state, as it triggers stops while trades are refused. The steps are those of
`triggered_stop_becomes_maker.py`, and this release takes over. As a standby it has followed the trigger. `control` changes no leader.
"""

import lib
from orders_market import *


def scenario():
    with cluster() as c:
        funds = {name: "5 ETH 100000 USDC 10 FEE" for name in ("top", "holder", "one", "two")}
        top, holder, one, two = map(Daemon, c.funded(**funds))
        stop = place(holder, "sell", 1, 1400, stop="1900")["id"]
        best = place(top, "buy", 5, 2000)["id"]
        first = place(one, "buy", 5, 1890)["id"]
        second = place(two, "buy", 5, 1880)["id"]

        def upgrade(*members):
            c.kill(*members)
            lib.VEIL = VEIL
            c.start(*members)
            lib.VEIL = os.environ["VEIL_OLD"]

        leader = c.leader("exchange")
        upgrade(*(node for node in c.nodes("exchange") if node["name"] != leader["name"]))
        c.stall(True)
        until(lambda: not c.status().get("accepting"), "refusal of trades", 90, 0.3)
        time.sleep(1)
        top.post("/cancel", id=best)
        until(lambda: order(holder, stop)["stop"] is None, "trigger", 10)
        if not CONTROL:
            upgrade(leader)
        time.sleep(3)
        c.stall(False)
        c.accepting()
        time.sleep(3)

        sold = order(holder, stop)
        check(sold["average_price"] == "1890", f"with a bid at 1890, the stop is {brief(sold)}")
        for price, shown in ((1890, order(one, first)), (1880, order(two, second))):
            check(shown["status"] == "open", f"the resting bid at {price} is {brief(shown)}")
    return "a triggered stop enters as the taker, whoever leads"


lib.VEIL = os.environ["VEIL_OLD"]
main(scenario)
