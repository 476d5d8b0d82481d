"""In a market with a lot, four small trades must not end a large quote that has no `fills`."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        if not CONTROL:
            c.operator("market", "ETH/USDC", "--lot", "0.01")
        bot = Daemon(maker)
        feed = Feed(bot, "quiet=true")
        bot.quote(ask(2000, 5))
        sold = [
            taker.attempt("sell", 7, "USDC/ETH", "--slippage", "1%").json.get("filled")
            for _ in range(4)
        ]
        time.sleep(3)
        told = [(q["status"], q["cause"], q["filled"]) for q in feed.of("quote")]
        check(
            bot.get("/quotes")["quotes"],
            f"trades of {sold} USDC in USDC/ETH ended a quote of 5 ETH: {told}",
        )
        return "the rest of the quote was put back"


main(scenario)
