"""One order fills 5,000 times while its owner is away. Real proofs settle them, and with the operator gone the phrase alone finds every fill and gets the funds out."""

from collections import Counter

from books import *
from patient import *

FILLS, BATCH = 5000, 125
LOT = {"market": "ETH/USDC", "side": "buy", "amount": "0.01", "price": "100", "ioc": True}


def buy_lots(taker):
    """A busy operator may refuse some of the orders, and others then take their place."""
    daemon = Daemon(taker)
    unfilled = [uuid.uuid4().hex for _ in range(FILLS)]

    def has_all():
        batch = unfilled[:BATCH]
        del unfilled[:BATCH]
        calls = [{"place": {"request_id": name, **LOT}} for name in batch]
        results = daemon.call("POST", "/batch", {"calls": calls})["results"]
        for name, result in zip(batch, results, strict=True):
            if result["status"] >= 500:
                unfilled.append(name)
            elif result["status"] != 200 or result["order"]["filled"] == "0":
                unfilled.append(uuid.uuid4().hex)
        return not unfilled

    until(has_all, f"{FILLS} fills", 240)
    daemon.kill()


def scenario():
    with cluster("1s", "--exit-delay", 60) as c:
        maker, taker = c.funded(maker="80 ETH 1 FEE", taker="6000 USDC 100 FEE")
        steadily(maker, "sell", 60, "ETH/USDC", "--price", 100)
        buy_lots(taker)
        c.settle(taker)
        c.audit()

        ledgers = c.nodes("ledger")
        for node in c.status()["nodes"]:
            if node["role"] != "ledger":
                veil("cluster", "stop", "--dir", c.dir, node["name"])
        heir = Wallet(c, "heir")
        restored = bare(heir, "restore", stdin=maker.phrase, ledger=ledgers)
        held, right = amounts(restored["balances"]), {"ETH": 30, "USDC": FILLS}
        check(held == right, f"the phrase gave {show(held)}")
        rows = bare(heir, "history", "--all", ledger=ledgers)["history"]
        fills = Counter(row["status"] for row in rows if row["kind"] == "trade")
        check(fills == {"final": FILLS}, f"the phrase gave these fills: {dict(fills)}")

        named = ",".join(node["url"] for node in ledgers)
        left = veil(
            "wallet", "exit", "--wait", "--wallet", heir.dir, "--ledger", named, timeout=240
        )
        check(left["finished"] and left["frozen"], "the exit did not end in a claim")
        after = bare(heir, "balance", ledger=ledgers)
        check(not after["balances"], "funds were left behind")
        check(amounts(after["ledger_balances"]) == right, "the ledger did not pay all the funds")
        c.audit()
        return f"the phrase gave all {FILLS} fills, and the exit paid {show(held)}"


main(scenario)
