"""A setting's `amount` is what is open from then on. The sequencers' leader hangs, a purchase of a whole ask of 10 ETH is matched and never logged, and the maker sets the ask to 1 ETH at a new price. No more than 1 ETH may sell at that price. In the last round the next leader logs the match. In the control the leader does not hang."""

from clients_common import *


def scenario():
    with cluster("3s", "--exchange-members", 1) as c:
        funds = {
            "maker": "900 ETH 5 FEE",
            "first": "900000 USDC 5 FEE",
            "second": "900000 USDC 50 FEE",
        }
        maker, first, second = map(Daemon, c.funded(**funds))
        purchase = {"market": MARKET, "side": "buy", "amount": "10", "price": "2000", "ioc": True}
        for price in range(2010, 2015):
            is_lost = not CONTROL and price < 2014
            until(lambda: not maker.quote(ask(2000, 10), must=False).refusals, "ask")
            take(first, "buy", 1, 1000)
            with hanging_leader(c, is_lost):
                call = first.send("POST", "/orders", purchase | {"request_id": uuid.uuid4().hex})
                time.sleep(0.05)
                body = {"request_id": uuid.uuid4().hex, "set": [ask(price, 1)]}
                setting = maker.send("POST", "/quotes", body)
                time.sleep(0.1)
            with meanwhile(lambda: order(second, "buy", 1, price, False, ioc=True), 0.01):
                time.sleep(3)
            c.resume()
            answer(call)
            said, sold = answer(setting).code or 200, sold_at(second, price)
            check(
                sold <= 1,
                f"one setting of 1 ETH at {price} got {said}, and sold {sold} ETH at that price",
            )
            time.sleep(3)
            if is_lost and sold_at(first, 2000):
                raise Broken("the match was logged")
        return "no setting sold more than its amount"


main(scenario)
