"""The rest of a quote is put back after its fourth fill, also if the daemon learns of its end by asking.

The stream to the exchange breaks just after the fourth fill. A slow election rightly leaves the quote off the book, so it gets four turns.
"""

from deaf import *

BUY = {"market": "ETH/USDC", "side": "buy", "amount": "0.01", "price": "2000", "ioc": True}


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        feed = Feed(bot)
        has_bought = lambda: taker.post("/orders", False, **BUY).json.get("filled") == "0.01"
        ends = lambda: [it["status"] for it in feed.of("quote") if it["cause"]]
        for turn in range(4):
            until(lambda: not bot.quote(ask(2000, 10), must=False).refusals, "quote")
            for _ in range(3):
                until(has_bought, "trade")
            leader = c.leader("exchange")
            with deaf(bot, leader):
                until(has_bought, "trade")
                c.kill(leader)
            until(lambda: len(ends()) > turn, "end")
            if "replaced" in ends():
                break
            c.start(leader)
        check("replaced" in ends(), "a quote of 10 ETH ended after 0.04, and nothing was put back")
        return "the rest is back"


main(scenario)
