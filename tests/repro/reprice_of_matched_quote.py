"""A setting that is done leaves `amount` open at its price, whatever the old quote has traded, also if that trade is still under way."""

from itertools import count

from lib import *

# Without a limit, each lower price needs a new signature.
LIMIT = {} if sys.argv[1:] == ["control"] else {"limit": "1000"}


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="100 ETH 5 FEE", taker="500000 USDC 5 FEE")
        bot, taker, cents = Daemon(maker), Daemon(taker), count(200000, -1)

        def requote():
            price = Decimal(next(cents)) / 100
            result = bot.quote(ask(price, **LIMIT), must=False)
            return (None if result.refusals else result["results"][0]["id"]), price

        def take():
            order = {"market": "ETH/USDC", "side": "buy", "amount": "0.9", "price": "2000"}
            return taker.post("/orders", False, ioc=True, **order).json.get("filled") == "0.9"

        # It is a race, so it gets several turns.
        for turn in range(1, 10):
            with meanwhile(requote, 0.001) as settings:
                for _ in range(10):
                    until(take, "trade")
            until(lambda: bot.get("/fills?limit=0")["last"] >= 10 * turn, "fills in the record")
            # Prices only fall. So a quote that traded above its last price was set again after it had traded.
            last = dict(settings)
            fills = [
                (Decimal(f["price"]), last.get(f["order"]))
                for f in bot.get("/fills?after=0")["fills"]
            ]
            ghosts = [(traded, told) for traded, told in fills if told and told < traded]
            if ghosts:
                check(
                    False,
                    f"in {len(ghosts)} of {len(fills)} trades a setting was done with less than its amount open: "
                    f"1 ETH at {ghosts[0][1]} was done, on a quote that had already sold 0.9 of it at {ghosts[0][0]}",
                )
                break
        return "every setting that was done stood"


main(scenario)
