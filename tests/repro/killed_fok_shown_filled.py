"""A fill-or-kill order that traded nothing has the status `filled`.

Asks of 0.33333333 and 10 ETH rest at 1999.99. A fill-or-kill purchase of 1 ETH at that price is killed, because rounding
leaves a sliver of it. `/orders` and the feed then call it `filled`. With a stop, that status is all that its owner hears.
`control` makes the first ask 0.3333 ETH.
"""

from orders_market import *


def scenario():
    with cluster() as c:
        seller, buyer = map(Daemon, c.funded(seller="50 ETH 10 FEE", buyer="100000 USDC 10 FEE"))
        feed = Feed(buyer)
        for name, more in (("plain", {}), ("stop", {"stop": "1999"})):
            seller.post("/cancel", all=True)
            place(seller, "sell", "0.3333" if CONTROL else "0.33333333", "1999.99")
            place(seller, "sell", 10, "1999.99")
            answer = place(
                buyer, "buy", 1, "1999.99", must=False, fok=True, request_id=name, **more
            )
            time.sleep(2)
            (shown,) = buyer.get(f"/orders?request_id={name}")["orders"]
            pushed = [it for it in feed.of("order") if it["id"] == shown["id"]][-1]
            print(f"{name}: the call says {brief(answer)}")
            for source, said in (("/orders", shown), ("the feed", pushed)):
                check(
                    (said["status"] == "filled") == (said["filled"] == "1"),
                    f"{source} shows the {name} fill-or-kill order as {brief(said)}",
                )
    return "a fill-or-kill order is `filled` only if it has traded"


main(scenario)
