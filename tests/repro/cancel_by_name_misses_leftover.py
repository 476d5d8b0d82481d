"""A daemon crashes, and is started on another exchange while the first is down. A cancel of its old quote's name must not be `done` while that can still sell. It can still set quotes, and cancel those."""

from lib import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        one, two = c.exchanges()
        bot = Daemon(maker, "--exchange", one["name"])
        until(lambda: not bot.quote(ask(2000), must=False).refusals, "quote")
        c.kill(one)
        bot.kill()
        bot = Daemon(maker, "--exchange", two["name"])
        until(lambda: bot.get("/quotes")["up_to_date"], "exchange")
        answer = bot.post("/quotes", False, cancel=["ask"])
        until(lambda: not bot.quote(ask(2200), must=False).refusals, "quote on the second exchange")
        bot.post("/quotes", cancel=["ask"])
        bot.kill()
        c.start(one)
        line = ("book", "ETH/USDC", "--exchange", one["name"])
        book = until(lambda: not (it := taker.attempt(*line)).code and it, "book")
        check(answer.code or not book["ask"], "the cancel was done, and the quote still stands")
        return "it told the truth"


main(scenario)
