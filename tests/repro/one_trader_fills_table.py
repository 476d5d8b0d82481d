"""One trader rests orders worth about 1 USDC each until it is refused or its exchange's share of the table is full. Another trader must still be able to rest an order.

The cluster has 64 exchanges, so that a share is 32,768 rows and not two million. The control places 2,048 orders."""

from collections import Counter

from lib import *

ORDERS = 2_048 if "control" in sys.argv[1:] else 30_720


def scenario():
    with cluster("6s", "--sequencers", 1, "--exchanges", 64, "--exchange-members", 1) as c:
        greedy, other = map(Daemon, c.funded(greedy="20 ETH 2000 FEE", other="10 ETH 10 FEE"))
        terms = {
            "market": "ETH/USDC",
            "side": "sell",
            "amount": "0.0005",
            "price": "2100",
            "post_only": True,
        }
        placed, began, answers = 0, time.monotonic(), Counter()
        is_refused = lambda: any("as many open orders" in it for it in answers)
        while placed < ORDERS and not is_refused() and time.monotonic() < began + 225:
            count = min(256, ORDERS - placed)
            calls = [{"place": terms | {"request_id": uuid.uuid4().hex}} for _ in range(count)]
            results = greedy.call("POST", "/batch", {"calls": calls})["results"]
            placed += sum(it["status"] == 200 for it in results)
            answers.update(str(it.get("failure"))[:150] for it in results if it["status"] != 200)
            time.sleep(0.05 if results[-1]["status"] == 200 else 1.5)
        print(f"{placed} orders in {time.monotonic() - began:.0f} s", answers.most_common(2))
        if placed < ORDERS and not is_refused():
            raise Broken("not all orders were placed")
        least = ORDERS if "control" in sys.argv[1:] else ORDERS // 2
        check(placed >= least, f"the trader was refused after only {placed} orders")
        answer = other.post("/orders", False, **terms | {"amount": "1", "price": "2000"})
        check(
            not answer.code,
            f"after one trader's {placed} orders, another's gave {answer.code}: {answer.message}",
        )
        return "another trader could still rest an order"


main(scenario)
