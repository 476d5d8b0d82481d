"""A daemon must show what another device's order has traded, even if it was held up for a moment."""

import random

from lib import *
from lib import signal_child

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s") as c:
        desk, other = c.funded(desk="5000000 USDC 50 FEE", other="1000 ETH 50 FEE")
        watcher, desk, orders = Daemon(desk.restored("office")), Daemon(desk), []
        feed = Feed(watcher)
        other("sell", 900, "ETH/USDC", "--price", 2000, "--fills", 2048)

        def hiccup():
            time.sleep(random.random() / 30)
            if not CONTROL:
                signal_child(watcher.child, signal.SIGSTOP)
                time.sleep(0.15)
                watcher.child.send_signal(signal.SIGCONT)

        with meanwhile(hiccup, 0):
            while len(orders) < 300 and sum(m["status"] == "lost" for m in feed.of("order")) < 3:
                orders.append(
                    desk.post(
                        "/orders",
                        market="ETH/USDC",
                        side="buy",
                        amount="0.01",
                        price="2000",
                        fills=2,
                    )
                )
                time.sleep(0.05)
        until(
            lambda: all(r["status"] == "final" for r in watcher.get("/history")["history"]),
            "finality",
            120,
            1,
        )
        recorded = {fill["order"] for fill in watcher.get("/fills")["fills"]}
        shown = {row["id"]: row for row in watcher.get("/orders?all=true")["orders"]}
        wrong = [
            o["id"] for o in orders if o["id"] in shown and shown[o["id"]]["filled"] != o["filled"]
        ]
        if wrong:
            row = watcher.get(f"/orders/{wrong[0]}")
            check(
                False,
                f"{len(wrong)} of {len(orders)} filled orders are shown wrongly after finality, such as status {row['status']!r}, "
                f"filled {row['filled']}, {row['reason']!r}; its fill is in /fills: {wrong[0] in recorded}",
            )
        return f"all {len(orders)} orders are shown as filled"


main(scenario)
