"""/cancel-after must end every order of the phrase, on each exchange of the cluster."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 2, "--exchange-members", 1) as c:
        mine, taker = c.funded(mine="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        first, second = (("--exchange", node["name"]) for node in c.exchanges())
        venue = first if CONTROL else second
        mine.restored("phone")("sell", 1, "ETH/USDC", "--price", 2000, *venue)
        bot = Daemon(mine)
        listed = len(bot.get("/orders")["orders"])
        bot.call("POST", "/cancel-after", {"after": "1s"})
        time.sleep(6)
        bought = taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc", *venue)["filled"]
        check(
            bought == "0",
            f"the daemon listed {listed} order, its timer ran out 5 s ago, and the order still sold {bought} ETH",
        )
        return "the timer ended the order"


main(scenario)
