"""A restored folder and a watching one are made long after a trade, and after a stall of the ledger. Their `/fills` must not date it later than their `/history` does. In the control the folder that traded is asked."""

from datetime import datetime

from clients_common import *


def seconds(row):
    return datetime.fromisoformat(row["time"]).timestamp()


def scenario():
    with cluster("1s", *SMALL) as c:
        maker, taker = c.funded(maker="20 ETH 1 FEE", taker="50000 USDC 1 FEE")
        c.accepting()
        maker("sell", 1, MARKET, "--price", 2000)
        before = time.time()
        taker("buy", 1, MARKET, "--price", 2000)
        after = time.time()
        until(lambda: taker("history")["history"][-1]["status"] == "final", "final trade")
        c.ledger("set", "--stalled", "true")
        time.sleep(8)
        c.ledger("set", "--stalled", "false")
        c.accepting()
        watching = Wallet(c, "watching", taker.phrase)
        watching("watch", stdin=taker("view-key")["view_key"])
        folders = {"restored": taker.restored("restored"), "watching": watching}
        for name, folder in {"own": taker}.items() if CONTROL else folders.items():
            daemon = Daemon(folder)
            (fill,) = until(lambda daemon=daemon: daemon.get("/fills")["fills"], "fill")
            (row,) = [it for it in daemon.get("/history")["history"] if it["kind"] == "trade"]
            late, early = seconds(fill) - after, before - seconds(fill)
            check(late < 2.5, f"the {name} folder dates the fill {late:.0f} s late")
            check(early < 15, f"the {name} folder dates the fill {early:.0f} s early")
            check(seconds(fill) < seconds(row) + 2.5, f"the {name} folder's two lists disagree")
        return "each folder dates the fill by its batch"


main(scenario)
