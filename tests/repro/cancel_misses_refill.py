"""Another device's cancel of a quote by its id must also end what the daemon has put back of it."""

from lib import *

FILLS = 3 if sys.argv[1:] == ["control"] else 9


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 20 FEE", taker="50000 USDC 5 FEE")
        bot, phone = Daemon(maker), maker.restored("phone")
        buy = lambda: taker("buy", "0.01", "ETH/USDC", "--price", 2000, "--ioc")["filled"] != "0"
        quote = bot.quote(ask(2000))["results"][0]["id"]
        for _ in range(FILLS):
            if not buy():
                # The rest may be on its way. A daemon that is short of CPU gives it up.
                within(5, buy)
        cancel = phone("cancel", quote)
        check(not buy(), f"the cancel ended {cancel['ended_orders']}, and the quote sold on")
        return f"the cancel ended {len(cancel['ended_orders'])} order, and nothing sold after it"


main(scenario)
