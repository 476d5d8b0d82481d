"""A quote with `fills: 2` fills at most twice, also if another call needs its proceeds."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s") as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, other = Daemon(maker), Daemon(taker)
        bot.quote(ask(2000, 5, fills=2))
        for turn in range(6):
            bought = other.post(
                "/orders", market="ETH/USDC", side="buy", amount="0.1", price="2000", ioc=True
            )["filled"]
            time.sleep(0.3)
            if bought != "0" and not CONTROL:  # A hedge, with the proceeds.
                hedge = bot.post(
                    "/orders",
                    False,
                    market="BTC/USDC",
                    side="buy",
                    amount=f"{0.002 * (turn + 1):.3f}",
                    price="100000",
                    ioc=True,
                )
                print(turn, bought, hedge.code, hedge.message)
        fills = bot.get("/fills?after=0")["fills"]
        check(
            len(fills) <= 2, f"a quote that was set once with `fills: 2` filled {len(fills)} times"
        )
        return f"{len(fills)} fills"


main(scenario)
