"""A repeated setting is `done` only if it took effect, also if it has the price and amount of the quote before it.

By default the setting is lost with the exchange. With `operator`, the gateway hangs while the old quote has a fill under way.
"""

import random
import re
import urllib.request

from lib import *

# With another price, the daemon cannot take the old quote for the new one.
PRICE = 2001 if "control" in sys.argv else 2000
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


def with_operator_hung(c, taker, top_up):
    (gateway,), metrics = c.nodes("gateway"), c.leader("exchange")["monitor"] + "metrics"

    def in_flight():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(metrics).read().decode()
        return float(re.search(r"^\w*matches_in_flight\S* (\S+)", text, re.MULTILINE)[1])

    nibbling = True
    with meanwhile(lambda: nibbling and taker.post("/orders", False, amount="0.001", **BUY), 0.001):
        for _ in range(400):
            time.sleep(0.05 + random.random() / 20)
            c.pause(gateway)
            time.sleep(0.3)
            if in_flight():
                break
            c.resume()
        else:
            raise Broken("no match was caught under way")
        nibbling = False
        first = top_up()
        c.resume()
    return first


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        old = bot.quote(ask(2000, fills=1024))["results"][0]["id"]

        def top_up():
            return bot.quote(ask(PRICE, fills=1024), request_id="top-up", must=False)

        fault = with_operator_hung if "operator" in sys.argv else with_exchange_lost
        if (first := fault(c, taker, top_up)).code != 504:
            raise Broken(f"the call gave {first.code}, and not 504")
        (result,) = until(lambda: not (it := top_up()).code and it, "outcome")["results"]
        quotes = bot.get("/quotes")["quotes"]
        left = sum(Decimal(q["amount"]) - Decimal(q["filled"]) for q in quotes)
        print("old:", old, "| repeat:", result, "| quotes:", quotes)
        check(
            result["outcome"] != "done" or left == 1,
            f"a setting of 1 ETH got 504, and its repeat was done with "
            f"{'the old' if result['id'] == old else 'a new'} quote's id, while {left} ETH is open "
            f"and the best ask is {taker.get('/book?market=ETH/USDC')['ask']}",
        )
        return f"the repeat was {result['outcome']}, with {left} ETH open"


main(scenario)
