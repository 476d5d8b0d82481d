"""After `set-date-back` the candles of the wrong date are only hidden, and come back when their date comes.

The clocks are 80 s ahead, and the midpoint is 2,100. The operator sets the date back, and the midpoint is 2,500 from
then on. No minute that starts later may show 2,100. With `control` the clocks are right throughout."""

from faulty import run_ahead
from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (maker,) = c.funded(maker="10 ETH 50000 USDC 1 FEE")
        clock = None if CONTROL else run_ahead(c, 80)
        candles = lambda: maker.attempt("candles", "ETH/USDC").json.get("candles", [])

        def set_midpoint(price):
            maker.attempt("cancel", "--all")
            for side, limit in ("buy", price - 1), ("sell", price + 1):
                place = lambda: maker.attempt(side, 1, "ETH/USDC", "--price", limit)
                until(lambda: place().json.get("id"), "order")

        set_midpoint(2100)
        until(candles, "candle", 30, 1)
        wrong_date = time.time() + 80
        if clock:
            clock.impose(0)
            if not c.operator("orders", "set-date-back")["set_back_seconds"]:
                raise Broken("the date has not gone back")
        set_midpoint(2500)
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(wrong_date + 2 - time.time())
        later = [it for it in candles() if it["time"] > since]
        if not later:
            raise Broken("there is no later candle")
        wrong = [it for it in later if it["low"] != "2500"]
        check(not wrong, f"the midpoint has been 2500 since {since}, and the candles have {wrong}")
    return "the wrong date left no candle"


main(scenario)
