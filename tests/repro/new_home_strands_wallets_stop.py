"""After the operator has given ETH/USDC another home, a stop that a wallet placed earlier is still `open` at the old one,
and sells nothing when the bid falls through it. It must sell, or cease to be open. With `control` the home stays."""

from field_busy import *


def scenario():
    with cluster("1s", *SMALL, "--exchanges", 2) as c:
        maker, alice = map(Daemon, c.funded(maker="50000 USDC 1 FEE", alice="1 ETH 1 FEE"))
        place_all(maker, [order("buy", 5, 1990)])
        terms = {"market": "ETH/USDC", "side": "sell", "amount": "1", "price": "1800"}
        stop = alice.post("/orders", stop="1900", **terms)
        maker.post("/cancel", all=True)
        if not CONTROL:
            new = c.exchanges()[1]["name"]
            c.operator("market", "ETH/USDC", "--home", new)
            for daemon in maker, alice:
                home = lambda daemon=daemon: daemon.get("/book?market=ETH/USDC")["exchange"]
                until(lambda home=home: home() == new, "new home")
        place_all(maker, [order("buy", 5, 1890)])
        check(
            within(20, lambda: alice.get(f"/orders/{stop['id']}")["status"] != "open"),
            "the bid is below the stop, which is still open at the old home",
        )
        return "the stop did not stay open"


main(scenario)
