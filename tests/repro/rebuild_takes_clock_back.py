"""The log's date is two days ahead. The operator corrects the clocks, and rebuilds the sequencers without setting the date back.

So the log's clock goes back. A daemon that runs throughout, and a folder that does not, must each see that their orders
have ended, and place new ones. In the control the clocks were always right.
"""

from faulty import *
from orders_market import brief, order, place

AHEAD = 0 if CONTROL else 2 * 86400


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        alice, bob = c.funded(alice="2 ETH 5 FEE", bob="2 ETH 5 FEE")
        daemon = Daemon(alice)
        clock = run_ahead(c, AHEAD)
        sell = lambda: place(daemon, "sell", 1, 2000, must=False).json.get("id")
        until(sell, "resting order", 120, 0.5)
        # An exchange turns away what was asked for before a cancel of all that it has heard.
        bob("sell", 1, "ETH/USDC", "--price", 2000)
        bob("cancel", "--all")
        bob("sell", 2, "ETH/USDC", "--price", 2000)
        lost = place(daemon, "sell", 1, 2000)["id"]
        until(lambda: len(set(c.status()["batches"].values())) == 1, "final batches", 120, 0.5)

        clock.impose(0)
        (sequencer,) = c.nodes("sequencer")
        c.kill(sequencer)
        shutil.rmtree(c.dir / sequencer["name"] / "data")
        veil("cluster", "start", "--dir", c.dir, sequencer["name"], must=False)
        rebuild = lambda: veil("cluster", "rebuild", "--dir", c.dir, "--yes", must=False)
        until(lambda: rebuild().json.get("rebuilt"), "rebuild", 120, 1)
        c.accepting()

        has_ended = lambda: order(daemon, lost)["status"] == "lost"
        check(within(10, has_ended, 0.5), "the daemon still lists a lost order")
        placed = place(daemon, "sell", 2, 2100, must=False)
        check(placed.json.get("status") == "open", f"the daemon's next order is {brief(placed)}")
        listed = bob("orders")["orders"]
        check(not listed, f"a folder still lists a lost order as {[it['status'] for it in listed]}")
        placed = bob.attempt("sell", 2, "ETH/USDC", "--price", 2100)
        check(placed.code == 0, f"a folder's next order is {brief(placed)}")
    return "wallets follow the log's clock back"


main(scenario)
