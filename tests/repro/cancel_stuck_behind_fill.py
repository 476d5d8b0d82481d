"""With the operator down, cancelling quotes by name must work, even if one of them has a fill under way."""

import random
import re
import urllib.request

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s") as c:
        maker, taker = c.funded(
            maker="100 ETH 50000 USDC 50 FEE", taker="500000 USDC 50 ETH 50 FEE"
        )
        bot, taker, (gateway,) = Daemon(maker), Daemon(taker), c.nodes("gateway")
        metrics = c.leader("exchange")["monitor"] + "metrics"

        def in_flight():
            text = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(metrics)
                .read()
                .decode()
            )
            return float(re.search(r"^\w*matches_in_flight\S* (\S+)", text, re.MULTILINE)[1])

        def both(step):
            return ask(1990 - step, name="bid", side="buy"), ask(2000 + step, 10, fills=1024)

        def nibble():
            if nibbling:
                taker.post(
                    "/orders",
                    False,
                    market="ETH/USDC",
                    side="buy",
                    amount="0.001",
                    price="2000",
                    ioc=True,
                )

        bot.quote(*both(0))
        taker.post("/orders", market="ETH/USDC", side="buy", amount="0.001", price="2000", ioc=True)
        nibbling = not CONTROL
        with meanwhile(nibble, 0.001):
            # The gateway dies at a moment when it holds a match.
            for _ in range(400):
                time.sleep(0.05 + random.random() / 20)
                c.pause(gateway)
                time.sleep(0.3)
                if CONTROL or in_flight():
                    break
                c.resume()
            else:
                raise Broken("no match was caught under way")
            nibbling = False
            c.paused.clear()
            c.kill(gateway)
            time.sleep(0.5)
            if not CONTROL and not in_flight():
                raise Broken("the match had its answer after all")
            print("move:", bot.quote(*both(1), must=False).code)
            within(
                15,
                lambda: all(
                    q["status"] == "open"
                    for q in bot.get("/quotes")["quotes"]
                    if q["name"] == "bid"
                ),
            )
            time.sleep(1)
            codes = [bot.post("/quotes", False, cancel=["bid", "ask"])]
            bid = bot.get("/book?market=ETH/USDC")["bid"]
            print("cancels:", [(code.code, code.message) for code in codes], "| best bid:", bid)
            c.start(gateway)
        c.accepting()
        sold = taker.post(
            "/orders", market="ETH/USDC", side="sell", amount="1", price="1900", ioc=True
        )["filled"]
        check(
            bid is None,
            f"with the exchange up and the gateway down, a call to cancel bid and ask gave {codes[0].code}; "
            f"the bid stayed at {bid}, and bought {sold} ETH once the gateway was back",
        )
        return "the cancel worked with the operator down"


main(scenario)
