"""One request id gives one order, also if a folder is paused in mid-call while another repeats the request."""

from lib import *
from lib import signal_child

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s") as c:
        buyer, maker = c.funded(buyer="50000 USDC 5 FEE", maker="100 ETH 5 FEE")
        standby, first = Daemon(buyer.restored("standby")), Daemon(buyer)
        delay = 0.03
        for turn in range(20):
            price = str(100 + 5 * turn)
            order = {
                "request_id": f"r{turn}",
                "market": "ETH/USDC",
                "side": "buy",
                "amount": "1",
                "price": price,
            }
            bid = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": price}
            # A new id after a refusal, and the same one after an unknown outcome.
            name = 0
            while (
                older := standby.post("/orders", False, request_id=f"o{turn}-{name}", **bid)
            ).code:
                name += older.kind == "refused"
                time.sleep(0.5)
                if name > 100:
                    raise Broken(older.message)
            link = first.send("POST", "/orders", order)
            time.sleep(delay)
            signal_child(first.child, signal.SIGSTOP)
            # This frees another note that fits the request.
            standby.post("/cancel", id=older["id"])
            c.blocks(1)
            if CONTROL:
                first.child.send_signal(signal.SIGCONT)
                one = json.load(link.getresponse())
            other = standby.call("POST", "/orders", order, must=False)
            if not CONTROL:
                first.child.send_signal(signal.SIGCONT)
                one = json.load(link.getresponse())
            # The pause is to come between the move that makes the order's note and the order.
            delay = min(2, delay * (0.6 if other.json.get("repeated") else 1.5))
            ids = [o["id"] for o in standby.get("/orders")["orders"] if o["price"] == price]
            if len(ids) > 1:
                sold = maker("sell", 2, "ETH/USDC", "--price", price, "--ioc")["filled"]
                told = [(it.get("outcome"), it.get("repeated")) for it in (one, other.json)]
                check(
                    False,
                    f"one request to buy 1 ETH made the orders {ids}, and bought {sold} ETH; the folders said {told}",
                )
                break
        return "each request made one order"


main(scenario)
