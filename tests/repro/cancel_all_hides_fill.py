"""`POST /cancel` of all, while a fill is under way, must not report a plain `done` with no orders and then let that fill through."""

import random
import re
import urllib.request

from lib import *

CONTROL = sys.argv[1:] == ["control"]
ETH = {"market": "ETH/USDC"}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 50 FEE", taker="500000 USDC 50 FEE")
        bot, taker, (gateway,) = Daemon(maker), Daemon(taker), c.nodes("gateway")
        metrics = c.nodes("exchange")[0]["monitor"] + "metrics"

        def in_flight():
            text = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(metrics)
                .read()
                .decode()
            )
            return float(re.search(r"^\w*matches_in_flight\S* (\S+)", text, re.MULTILINE)[1])

        def nibble():
            if nibbling:
                taker.post(
                    "/orders", False, **ETH, side="buy", amount="0.001", price="2000", ioc=True
                )

        hit = bot.post("/orders", **ETH, side="sell", amount="10", price="2000", fills=2048)["id"]
        bot.post("/orders", **ETH, side="sell", amount="1", price="2100")
        nibbling = True
        with meanwhile(nibble, 0.001):
            for _ in range(150):
                time.sleep(0.05 + random.random() / 20)
                if CONTROL:
                    break
                c.pause(gateway)
                time.sleep(0.2)
                if in_flight():
                    break
                c.resume()
            else:
                raise Broken("no match was caught under way")
            nibbling = False
            done = bot.post("/cancel", all=True)
            time.sleep(1)
            before = len(bot.get("/fills?after=0")["fills"])
            c.resume()
        time.sleep(3)
        later = len(bot.get("/fills?after=0")["fills"]) - before
        print(done.out[:400], "| later fills:", later, "| hit:", hit)
        check(
            len(done["orders"]) == 2 or done["warnings"],
            f"the cancel was done with {len(done['ended_orders'])} ended_orders, {len(done['orders'])} orders and no warning, "
            f"though one had {before} fills; {later} more came after the answer",
        )
        return "the cancel reported its orders"


main(scenario)
