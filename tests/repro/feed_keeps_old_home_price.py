"""The feed sends `prices` when a market's best bid or ask has changed, at the market's home. ETH/USDC has an ask of 2000 at its home, and one of 3000 at another exchange. The operator makes that one the home, and the cheaper ask is cancelled. The feed must agree with `/book`. In the control the home stays."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL, "--exchanges", 2) as c:
        (maker,) = map(Daemon, c.funded(maker="10 ETH 5 FEE"))
        bot = Daemon(c.wallet("bot"))
        _, other = (node["name"] for node in c.exchanges())
        cheap = order(maker, "sell", 1, 2000)
        order(maker, "sell", 1, 3000, exchange=other)
        feed = Feed(bot, f"markets={MARKET}")
        told = lambda: [message["ask"] for message in feed.of("prices")][-1:]
        until(lambda: told() == ["2000"], "first price")

        if not CONTROL:
            c.operator("market", MARKET, "--home", other)
            until(lambda: book(bot)["exchange"] == other, "new home")
        maker.post("/cancel", id=cheap["id"])
        ask = None if CONTROL else "3000"
        until(lambda: book(bot)["ask"] == ask, "new ask")
        agrees = within(15, lambda: feed.closed or told() == [ask])
        check(agrees, f"/book has had an ask of {ask} for 15 s, and the feed's is {told()[0]}")
        return "the feed followed the market's prices"


main(scenario)
