"""While the ledger is silent, `cancel --hard` must take its orders off the book, and list them once it is done."""

from books import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, watcher = c.funded(seller="5 ETH 1 FEE", watcher="1 FEE")
        bot = Daemon(watcher)
        for is_all in False, True:
            order = seller("sell", 1, "ETH/USDC", "--price", 2000)["id"]
            until(lambda: bot.get("/book?market=ETH/USDC")["ask"], "ask")
            c.pause(*c.nodes("ledger"))
            child = seller.spawn("cancel", "--all" if is_all else order, "--hard")
            until(lambda: not bot.get("/book?market=ETH/USDC")["ask"], "end of the order")
            c.resume()
            done = finish(child).json
            ended = done.get("error", done)["ended_orders"]
            check(ended == [order], f"the cancel ended {order}, and says {done}")
        return "the orders left the book at once"


main(scenario)
