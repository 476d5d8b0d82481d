"""A quote's daemon misses a fill, and the exchange's leader dies. Under the next leader, exactly the rest of the quote must stand."""

from deaf import *
from patient import *


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        buy = lambda amount: placed(taker, side="buy", amount=amount, price="2000", ioc=True)[
            "filled"
        ]
        quoted(bot, ask(2000))
        for _ in range(3):
            until(lambda: buy("0.01") != "0", "trade")
        leader = c.leader("exchange")
        with deaf(bot, leader):
            until(lambda: buy("0.01") != "0", "trade")
            c.kill(leader)
        rest = within(60, lambda: (bought := buy("5")) != "0" and bought)
        check(rest == "0.96", f"a quote of 1 ETH had sold 0.04, and then sold {rest or 'no'} more")
        return "the rest is back"


main(scenario)
