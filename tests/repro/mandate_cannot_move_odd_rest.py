"""The lot is 0.1 ETH, and a fill leaves a mandate 0.75 ETH. Its bot must be able to move the amount that `quote` has printed. In the control 0.8 ETH is left."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        owner, taker = c.funded(owner="5 ETH 5 FEE", taker="9000 USDC 5 FEE")
        c.operator("market", "ETH/USDC", "--lot", "0.1")
        c.accepting()
        id, file = mandate(owner, "sell", 1, 1950)
        bot = Quoter(c, file)
        bot.set(id, 2000, 1)
        taker("sell", 400 if CONTROL else 500, "USDC/ETH", "--price", "0.0004", "--ioc")
        until(lambda: bot.heard[-1]["filled"] != "0", "fill")
        left = bot.heard[-1]["amount"]
        bot.set(id, 2001, left)
        stands = within(10, lambda: bot.heard[-1].get("price") == "2001")
        check(stands, f"moving the {left} ETH that were left took the mandate off the book")
        return "the rest was moved"


main(scenario)
