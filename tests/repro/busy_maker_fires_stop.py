"""A maker moves its bid about between 1,990 and 2,009, each call after the answer to the last, while
small takers sell to it. A stop at 1,900 must stay off the book. In the control the quote has a fixed `limit`."""

from fleet import *

SELL = {"market": "ETH/USDC", "side": "sell", "price": "1700"}


def scenario():
    with fleet(block_time="3s", sequencer=1, exchange=1) as c:
        buyer, seller = "900000 USDC 5 FEE", "50 ETH 5 FEE"
        wallets = c.funded(maker=buyer, low=buyer, holder=seller, taker=seller)
        maker, low, holder, taker = map(Daemon, wallets)
        limit = {"limit": "2009"} if CONTROL else {}
        maker.quote(ask(2009, 5, name="bid", side="buy", **limit))
        low.post("/orders", **SELL | {"side": "buy", "amount": "20", "price": "1800"})
        stop = holder.post("/orders", **SELL, amount="1", stop="1900")["id"]
        feed, prices = Feed(holder), random.Random(1)

        def take():
            return taker.post("/orders", False, **SELL, amount="0.01", ioc=True)

        began, calls = time.monotonic(), 0
        with meanwhile(take, 0.05), meanwhile(take, 0.05):
            while time.monotonic() < began + 25 and not feed.of("fill"):
                maker.quote(ask(prices.randrange(1990, 2010), 5, name="bid", side="buy", **limit))
                calls += 1
        seconds = time.monotonic() - began

        shown = holder.get(f"/orders/{stop}")
        check(
            shown["filled"] == "0",
            f"while every bid of the maker was `done` at 1990 or more, a stop at 1900 fired after "
            f"{seconds:.1f} s and {calls} settings, and sold at {shown['average_price']}",
        )
        return f"the stop waited through {calls} settings"


main(scenario)
