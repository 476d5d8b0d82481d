"""A grid of quotes on 95% of the funds must be taken whole, and hold no more than it offers. An order for the rest must be taken, and so must one for what a quote has just bought, while every quote stays."""

from patient import *

LEVELS = 19


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="20000 USDC 5 FEE", taker="50 ETH 5 FEE")
        bot = Daemon(maker)
        for n in range(LEVELS):
            c.accepting()
            bid = ask(1000, 1, f"bid {n}", side="buy")
            (result,) = bot.quote(bid, must=False)["results"]
            if not check(
                result["outcome"] == "done" or result["retry_after_ms"],
                f"quote {n + 1} fits the balance: {result['message']}",
            ):
                return None
            quoted(bot, bid)
        held = amounts(bot.get("/balance")["in_orders"], fee=True)
        check(held == {"USDC": 1000 * LEVELS}, f"quotes for {1000 * LEVELS} USDC hold {show(held)}")
        placed(bot, side="buy", amount="2", price="500")
        sell = lambda amount: steadily(taker, "sell", amount, "ETH/USDC", "--price", 1000, "--ioc")[
            "filled"
        ]
        sell("0.75")
        until(lambda: bot.get("/fills")["fills"], "fill")
        placed(bot, side="sell", amount="0.75", price="2500")
        statuses = lambda: [quote["status"] for quote in bot.get("/quotes")["quotes"]]
        within(20, lambda: statuses() == ["open"] * LEVELS)
        rest = sell(30)
        check(rest == "18.25", f"quotes for {LEVELS} ETH bought 0.75, and then {rest}")
        return "all that fitted the balance was taken"


main(scenario)
