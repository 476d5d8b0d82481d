"""`exit` never withdraws from a note that an exchange saw, also if the folder trades while it waits."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]  # The trade comes before the exit.


def scenario():
    with cluster("3s") as c:
        maker, trader = c.funded(maker="50 ETH 5 BTC 5 FEE", trader="50000 USDC 5 FEE")
        maker("sell", 4, "ETH/USDC", "--price", 2000)
        maker("sell", 1, "BTC/USDC", "--price", 30000)
        bot = Daemon(trader)
        bot.post("/orders", market="ETH/USDC", side="buy", amount="1", price="2000", ioc=True)
        buy = lambda: bot.post(
            "/orders", market="BTC/USDC", side="buy", amount="0.1", price="30000", ioc=True
        )
        if CONTROL:
            buy()
        child = trader.spawn("exit")
        if not CONTROL:
            print(child.stderr.readline())
            buy()
        print("exit status", finish(child).code)
        rows = [row for row in trader("history", "--all")["history"] if row["place"] == "rollup"]
        rows = [(row["kind"], row["gave_asset"], row["got_asset"], row["batch"]) for row in rows]
        print(rows)
        fill = next(n for n, row in enumerate(rows) if row[0] == "trade" and row[2] == "BTC")
        paid = next(n for n, row in enumerate(rows) if row[0] == "withdrawal" and row[1] == "BTC")
        check(
            any(row[0] == "move" for row in rows[fill:paid]),
            "the BTC was withdrawn straight from the note that its fill made, whose key the exchange has",
        )
        return "a move came between"


main(scenario)
