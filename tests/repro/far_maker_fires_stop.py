"""A maker that is 500 ms from its exchange moves its bid about, while small takers sell to it. Each move needs a new signature.

No taker may sell below its prices, every setting must be done, and a stop at 1,900 must stay off the book. In the control the quote has a fixed `limit`.
"""

import queue

from cuttable import Link, address
from fleet import *

SELL = {"market": "ETH/USDC", "side": "sell", "price": "1700"}


class Distant(Link):
    one_way = 0

    def pump(self, source, sink):
        waiting = queue.SimpleQueue()

        def deliver():
            with suppress(OSError):
                for due, data in iter(waiting.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
            self.close(source, sink)

        threading.Thread(target=deliver, daemon=True).start()
        with suppress(OSError):
            while data := source.recv(1 << 16):
                waiting.put((time.monotonic() + self.one_way, data))
        waiting.put(None)


def scenario():
    with fleet(block_time="3s", sequencer=1, exchange=1) as c:
        buyer, seller = "900000 USDC 5 FEE", "50 ETH 5 FEE"
        maker, *others = c.funded(maker=buyer, low=buyer, holder=seller, taker=seller)
        (member,) = c.nodes("exchange")
        link = Distant(address(member))
        maker = Daemon(maker, "--exchange", member["url"].replace(address(member), link.address))
        low, holder, taker = map(Daemon, others)
        limit = {"limit": "2009"} if CONTROL else {}
        maker.quote(ask(2000, 10, name="bid", side="buy", **limit))
        low.post("/orders", **SELL | {"side": "buy", "amount": "20", "price": "1800"})
        stop = holder.post("/orders", **SELL, amount="1", stop="1900")["id"]
        link.one_way, prices = 0.5, []

        def take():
            sold = taker.post("/orders", False, **SELL, amount="0.01", ioc=True).json
            prices.append(float(sold.get("average_price") or "inf"))

        with meanwhile(take, 0.05), meanwhile(take, 0.05):
            for price in 2004, 2008, 1995, 2002, 1990:
                maker.quote(ask(price, 10, name="bid", side="buy", **limit))

        check(1990 <= min(prices) <= 2008, f"a taker sold at {min(prices)}")
        shown = holder.get(f"/orders/{stop}")
        check(shown["filled"] == "0", f"a stop at 1900 sold at {shown['average_price']}")
        return f"{len(prices)} takers met the maker, and the stop waited"


main(scenario)
