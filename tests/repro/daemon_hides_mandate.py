"""`orders` lists a mandate like any order, and so must a daemon. The control places a plain order."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (alice,) = c.funded(alice="10 ETH 5 FEE")
        bot = Daemon(alice)
        id = order(bot, "sell", 5, 1950)["id"] if CONTROL else mandate(alice, "sell", 5, 1950)[0]
        listed = [it["id"] for it in bot.get("/orders")["orders"]]
        check(listed == [id], f"a mandate is open, and `/orders` has {listed}")
        return "the daemon listed it"


main(scenario)
