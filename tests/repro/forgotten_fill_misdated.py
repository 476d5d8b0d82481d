"""An order fills late in a quiet batch, and its exchange forgets it before another device looks. That device's history must have the fill's time and order. In the control the exchange remembers."""

from datetime import datetime

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="20 ETH 1 FEE", taker="50000 USDC 1 FEE")
        phone = maker.restored("phone")
        # The second exchange stands for one that has forgotten the order.
        nodes = {role: c.nodes(role) for role in ("ledger", "gateway")}
        nodes["exchange"] = [c.exchanges()[not CONTROL]]
        # A try proves nothing if its batch happens to close in the middle.
        for _ in range(12):
            c.accepting()
            order = maker("sell", 1, "ETH/USDC", "--price", 2000)
            time.sleep(3)
            c.accepting()
            before = time.time()
            taker("buy", 1, "ETH/USDC", "--price", 2000)
            rows = bare(phone, "history", **nodes)["history"]
            trade = [row for row in rows if row["kind"] == "trade"][-1]
            shown = datetime.fromisoformat(trade["time"]).timestamp()
            if not check(shown > before - 2.5, "a forgotten fill is dated early"):
                break
        check(trade["order"] == order["id"], "it lacks its order")
        return "the fill has its time and order"


main(scenario)
