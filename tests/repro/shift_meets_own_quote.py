"""A bid and an ask that move past each other in one call must both stand, even while the ask is being traded."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]
MOVES = 4000


def scenario():
    with cluster("2s") as c:
        maker, *takers = c.funded(
            maker="1000 ETH 500000 USDC 50 FEE", one="500000 USDC 50 FEE", two="500000 USDC 50 FEE"
        )
        bot, takers, refusals = Daemon(maker), [Daemon(taker) for taker in takers], []
        limit = "1000" if CONTROL else "2001"
        nibbles = [
            lambda taker=taker: taker.post(
                "/orders",
                False,
                market="ETH/USDC",
                side="buy",
                amount="0.001",
                price=limit,
                ioc=True,
            )
            for taker in takers
        ]
        end = time.monotonic() + 150
        with meanwhile(nibbles[0], 0), meanwhile(nibbles[1], 0):
            for turn in range(MOVES):
                bot.quote(ask(1999, name="bid", side="buy"), ask(2001, fills=64), must=False)
                time.sleep(turn % 20 / 1000)
                refusals += bot.quote(
                    ask(2004, name="bid", side="buy"), ask(2006, "0.9", fills=64), must=False
                ).refusals
                if refusals or time.monotonic() > end:
                    break
        check(
            not refusals,
            f"move {turn + 1} from 1999/2001 to 2004/2006 lost a side: {set(refusals)}",
        )
        return f"both sides stood after each of {turn + 1} moves"


main(scenario)
