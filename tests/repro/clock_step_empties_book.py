"""A bad time source steps the clocks of every node and wallet by two days, forwards and later backwards.

No order may end, and fills must keep the true time. That holds through a change of leader, a restart of every node, and a reboot of each ledger replica in turn.
The replicas must report the step, and follow it once the operator says that it is right. The control leaves the clocks alone.
"""

from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from faulty import *
from orders_market import fills, guarding, order, place

DAYS = 0 if CONTROL else 2 * 86400


def offset(node):
    return float(re.search(r"^veil_clock_offset_seconds (.*)", page(node, "metrics")[1], re.M)[1])


def scenario():
    with cluster("1s", "--exchange-members", 1) as c:
        clock = Clock(c)
        # Every command and daemon inherits this, and so does each node that a command starts.
        ENV.update(clock.env)
        veil("cluster", "restart", "--dir", c.dir)
        c.accepting()
        wallets = c.funded(alice="50 ETH 5 FEE", bob="90000 USDC 5 FEE", carol="5 ETH 5 FEE")
        alice, bob, carol = map(Daemon, wallets)
        resting = place(alice, "sell", 40, 2000, expires="1h")["id"]

        def check_book(when):
            def buy():
                return place(bob, "buy", "0.1", 2000, must=False, ioc=True).json.get("filled")

            bought = within(20, lambda: buy() == "0.1", 0.5)
            if check(bought, f"{when}, the order is {order(alice, resting)['status']}"):
                ahead = datetime.fromisoformat(fills(bob)[-1]["time"]).timestamp() - time.time()
                check(abs(ahead) < 60, f"{when}, a fill is dated {ahead:+.0f} s off")

        with guarding(carol):
            (quote,) = carol.quote(ask(2100, expires="5m"))["results"]
            for step in DAYS, -DAYS:
                clock.set(step)
                c.blocks(3)
                check_book(f"after a step of {step} s")
                status = order(carol, quote["id"])["status"]
                check(status == "open", f"after a step of {step} s, a guarded quote is {status}")

        clock.set(DAYS)
        replicas = c.nodes("ledger") + c.nodes("sequencer")
        stop(c, leader := c.leader("sequencer"))
        forget_time(c, leader["name"])
        check_book("under a new leader")
        start(c, leader)
        if problems:
            return
        check(abs(offset(replicas[0]) - DAYS) < 60, "no metric shows the step")
        log = "".join(path.read_text() for path in c.dir.rglob("*.log"))
        check(("machine's clock" in log) != CONTROL, "the logs are wrong about the step")

        for node in c.nodes("ledger"):
            stop(c, node)
            forget_time(c, node["name"])
            start(c, node)
            c.blocks(3)
        make_lead(c, leader["name"])
        check_book("under a leader and a ledger that have all rebooted")

        c.kill(*c.nodes("ledger"), *c.nodes("sequencer"))
        with ThreadPoolExecutor(len(replicas)) as pool:
            list(pool.map(c.start, replicas))
        c.accepting()
        c.operator("orders", "resume")
        check_book("after a restart of all replicas")

        clock.impose(DAYS)
        has_expired = within(10, lambda: order(alice, resting)["status"] == "expired")
        check(bool(has_expired) != CONTROL, "the replicas did not take the operator's word")
    return "the book outlasted every step"


main(scenario)
