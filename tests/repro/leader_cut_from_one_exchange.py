"""The sequencers' leader is cut off from one of two exchanges, and from nothing else. That one's market must trade again.

In the control a follower is cut off. Needs root, nft and rig.py.
"""

from rig import *

isolate()


def scenario():
    with rig(disks=False, ledger=1, gateway=1, prover=1, exchange=1) as c:
        (home,) = c.add(exchange=1)
        c.ready(home)
        c.operator("market", "ETH/USDC", "--home", home)
        seller, buyer = c.funded(seller="5 ETH 1 FEE", buyer="5000 USDC 1 FEE")
        seller("sell", 2, "ETH/USDC", "--price", 2000)
        taker = Daemon(buyer)

        def trades():
            order = {"market": "ETH/USDC", "side": "buy", "amount": "0.01", "price": "2000"}
            return float(taker.post("/orders", False, **order, ioc=True).json.get("filled", 0))

        until(trades, "a fill before the fault", 120)
        leader = c.lead("sequencer")
        victim = next(it for it in c.named("sequencer") if (it != leader) == CONTROL)
        c.cut([victim], [home])
        check(within(60, trades), "no order trades while the link is cut")
        return "orders traded while the link was cut"


main(scenario)
