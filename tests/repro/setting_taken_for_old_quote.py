"""A setting is lost with the exchange. Its repeat is `done` only if it took effect, also if it has the price and amount of the quote before it."""

from lib import *

# With another price, the daemon cannot take the old quote for the new one.
PRICE = 2001 if "control" in sys.argv else 2000
# A higher price would tighten the default limit, and so be signed anew.
LIMIT = {"limit": "1900"} if "control" in sys.argv else {}
BUY = {"market": "ETH/USDC", "side": "buy", "price": "2000", "ioc": True}


def with_exchange_lost(c, taker, top_up):
    until(
        lambda: taker.post("/orders", False, amount="0.9", **BUY).json.get("filled") == "0.9",
        "trade",
    )
    time.sleep(1)
    members = c.nodes("exchange")
    c.pause(*members)
    first = top_up()
    c.paused.clear()
    c.kill(*members)
    # Until the daemon's client has given up sending it again.
    time.sleep(15)
    c.start(*members)
    return first


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        old = bot.quote(ask(2000, **LIMIT))["results"][0]["id"]

        def top_up():
            return bot.quote(ask(PRICE, **LIMIT), request_id="top-up", must=False)

        if (first := with_exchange_lost(c, taker, top_up)).code != 504:
            raise Broken(f"the call gave {first.code}, and not 504")
        (result,) = until(lambda: not (it := top_up()).code and it, "outcome")["results"]
        quotes = bot.get("/quotes")["quotes"]
        left = sum(Decimal(q["amount"]) - Decimal(q["filled"]) for q in quotes)
        print("old:", old, "| repeat:", result, "| quotes:", quotes)
        check(
            result["outcome"] != "done" or left == 1,
            f"a setting of 1 ETH got 504, and its repeat was done with "
            f"{'the old' if result['id'] == old else 'a new'} quote's id, while {left} ETH is open",
        )
        return f"the repeat was {result['outcome']}, with {left} ETH open"


main(scenario)
