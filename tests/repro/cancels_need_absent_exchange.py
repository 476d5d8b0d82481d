"""A daemon's exchange hangs with its quotes. A hard cancel of one, a plain cancel of a market, and the timer must each be done, and hold when it wakes."""

from patient import *

MARKETS = ("ETH/USDC", "BTC/USDC", "T0/USDC")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="2 ETH 2 BTC 2 T0 5 FEE", taker="50000 USDC 5 FEE")
        bot = Daemon(maker)
        asks = (ask(2000, name=market, market=market) for market in MARKETS)
        first, second, third = (result["id"] for result in quoted(bot, *asks))
        c.pause(*c.nodes("exchange"))
        until(lambda: not bot.get("/quotes")["up_to_date"], "loss of the exchange")
        c.accepting()
        hard = bot.post("/cancel", id=first, hard=True)
        check(
            (hard["ended_orders"], len(hard["moves"])) == ([first], 1),
            f"the hard cancel gave {hard.out}",
        )
        swept = bot.post("/cancel", all=True, market=MARKETS[1])
        check(swept["ended_orders"] == [second], f"the cancel of a market gave {swept.out}")
        bot.call("POST", "/cancel-after", {"after": "1s"})
        has_fired = lambda: bot.get(f"/orders/{third}")["cause"] == "timer_fired"
        check(within(30, has_fired), "the timer did not end the last quote")
        c.resume()
        for market in MARKETS:
            bought = steadily(taker, "buy", 1, market, "--price", 2000, "--ioc")["filled"]
            check(bought == "0", f"the quote in {market} sold {bought} after its end")
        return "no cancel needed the exchange"


main(scenario)
