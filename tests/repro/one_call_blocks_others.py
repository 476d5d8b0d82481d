"""Orders and quotes wait for no other call, and `available` can be used by a new order. A maker bids in two markets, and the operator halts BTC/USDC. An order in ETH/USDC then asks for nearly all available USDC. It must not hold up a small purchase, or end the maker's bid in ETH/USDC. In the control nothing is halted."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        maker, other = c.funded(maker="100000 USDC 5 FEE", other="10 ETH 5 FEE")
        maker, other = Daemon(maker), Daemon(other)
        order(other, "sell", 5, 2100)
        bid = lambda price: ask(price, "0.01", "eth", side="buy")
        maker.quote(ask(30000, "0.1", "btc", "BTC/USDC", "buy"), bid(1900))
        read = lambda: amounts(maker.get("/balance")["available"])["USDC"]
        before = read()
        if not CONTROL:
            c.operator("market", "BTC/USDC", "--halt")
            within(20, lambda: read() < before)
        available = read()
        large = {
            "market": MARKET,
            "side": "buy",
            "amount": str((available - 1000) // 1000),
            "price": "1000",
        }
        started = time.monotonic()
        call = maker.send("POST", "/orders", large | {"request_id": "large"})
        time.sleep(0.5)
        move = maker.send("POST", "/quotes", {"request_id": "move", "set": [bid(1901)]})
        small = order(maker, "buy", "0.01", 2100, False, ioc=True)
        check(
            not small.code, f"a purchase for 21 USDC behind it gave {small.code}: {small.message}"
        )
        moved = answer(move)
        took = time.monotonic() - started - 0.5
        result = moved.json.get("results", [{}])[0]
        check(
            result.get("outcome") == "done" and took < 3,
            f"moving the bid in ETH/USDC behind it took {took:.1f} s, and was {result.get('outcome')}",
        )
        placed = answer(call)
        check(
            not placed.code,
            f"an order for less than the {available} available USDC gave {placed.code}: {placed.message}",
        )
        return "no call waited for another"


main(scenario)
