"""Another device's `replace` must get through while takers fill the order, and keep to its size."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        desk, *takers = c.funded(
            desk="100 ETH 50 FEE", one="50000 USDC 50 FEE", two="50000 USDC 50 FEE"
        )
        phone, takers = desk.restored("phone"), [Daemon(taker) for taker in takers]
        bid = {"market": "ETH/USDC", "side": "buy", "amount": "0.001", "price": "2000", "ioc": True}
        nibbles = [lambda t=t: CONTROL or t.post("/orders", False, **bid) for t in takers]
        for turn in range(4):
            old = desk("sell", 10, "ETH/USDC", "--price", 2000, "--fills", 2000)["id"]
            with meanwhile(nibbles[0], 0.01), meanwhile(nibbles[1], 0.01):
                until(lambda old=old: CONTROL or desk("orders", old)["filled"] != "0", "fill")
                new = phone.attempt("replace", old, "--price", 2100)
            if new.code:
                return check(False, f"replace {turn + 1} gave {new.code}: {new.message}")
            total = Decimal(desk("orders", old)["filled"]) + Decimal(new["amount"])
            check(total == 10, f"an order of 10 ETH and its replacement come to {total}")
            desk("cancel", "--all")
        return "each replacement was done, for what was left"


main(scenario)
