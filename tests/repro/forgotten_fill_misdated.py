"""An order fills late in a quiet batch, and ends before another device has seen it open. That device's history must have the fill's time and order. In the control it has seen the order."""

from datetime import datetime

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="20 ETH 1 FEE", taker="50000 USDC 1 FEE")
        phone = maker.restored("phone")
        # A try proves nothing if its batch happens to close in the middle.
        for _ in range(12):
            c.accepting()
            order = maker("sell", 1, "ETH/USDC", "--price", 2000)
            if CONTROL:
                phone("orders")
            time.sleep(3)
            c.accepting()
            before = time.time()
            taker("buy", 1, "ETH/USDC", "--price", 2000)
            after = time.time()
            rows = phone("history")["history"]
            trade = [row for row in rows if row["kind"] == "trade"][-1]
            shown = datetime.fromisoformat(trade["time"]).timestamp()
            check(shown <= after + 1, "a fill is dated late")
            check(
                trade["approximate_time"] or shown > before - 2.5, "an early time is called exact"
            )
            if not check(shown > before - 2.5, "a forgotten fill is dated early"):
                break
        check(trade["order"] == order["id"], "it lacks its order")
        return "the fill has its time and order"


main(scenario)
