"""A market's tick and lot change under a quote. Orders that rest already must stay, so it must trade to its end in many parts. In the control the rules stay."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        feed = Feed(bot, "quiet=true")
        quoted(bot, ask("2000.01"))
        if not CONTROL:
            c.operator("market", "ETH/USDC", "--tick", 1, "--lot", "0.1")
        buy = lambda: placed(taker, side="buy", amount="0.1", price="2001", ioc=True)["filled"]
        bought = [buy() for _ in range(10)]
        causes = [quote["cause"] for quote in feed.of("quote")]
        check(bought == ["0.1"] * 10, f"a quote of 1 ETH sold {bought}, and ended as {causes}")
        return "the quote traded whole"


main(scenario)
