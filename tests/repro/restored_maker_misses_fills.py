"""A maker's order fills thousands of times, and its proceeds are merged into a bid that trades. The phrase is restored before any of that is final."""

from patient import *

# The desk tells the wallet of 4,096 actions at a time.
BATCHES, BATCH = 36, 128


def scenario():
    with cluster("4s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 9000 USDC 5 FEE", taker="9000 USDC 1 BTC 50 FEE")
        steadily(maker, "buy", 90, "BTC/USDC", "--price", 100)
        steadily(maker, "sell", 100, "ETH/USDC", "--price", 100)
        # A new desk starts from the notes that the final ledger shows.
        c.settle(maker)
        daemon = Daemon(taker)
        terms = {"market": "ETH/USDC", "amount": "0.01", "price": "100", "ioc": True}
        for batch in range(BATCHES):
            ids = (f"{batch}-{call}" for call in range(BATCH))
            calls = [{"place": {"request_id": name, "side": "buy", **terms}} for name in ids]
            daemon.call("POST", "/batch", {"calls": calls})
        maker("cancel", "--all")
        # The ask's note has no slot for BTC, so it sends its USDC to that of the first bid.
        steadily(maker, "buy", maker.held()["USDC"] / 100, "BTC/USDC", "--price", 100)
        for _ in range(10):
            steadily(taker, "sell", "0.01", "BTC/USDC", "--price", 100)
        c.stall(True)

        shown = maker.restored("phone")("balance")
        held, right = amounts(shown["balances"]), maker.held()
        check(held == right, f"the restored folder shows {show(held)}, and not {show(right)}")
        waiting = sum(row["status"] != "final" for row in maker.history("trade"))
        return f"it has all {waiting} fills that are not final"


main(scenario)
