"""A partly filled sale for a token with 18 decimals cannot be replaced with its first amount.

The order sells 5 GOLD at 2 DAI, and has 1 DAI of proceeds. Release 0.7.0 takes the replacement.
With `control` DAI has 6 decimals."""

from orders_market import *


def scenario():
    tokens = f"GOLD:2,DAI:{6 if CONTROL else 18}"
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--tokens", tokens) as c:
        seller, buyer = map(Daemon, c.funded(seller="40 GOLD 5 FEE", buyer="18 DAI 1 FEE"))
        id = place(seller, "sell", 5, 2, "GOLD/DAI")["id"]
        place(buyer, "buy", "0.5", 2, "GOLD/DAI", ioc=True)
        until(lambda: order(seller, id)["filled"] == "0.5", "fill")
        replaced = seller.post("/replace", False, id=id, price="2", amount="5")
        check(not replaced.code, f"the replacement is {brief(replaced)}")
    return "the order was replaced"


main(scenario)
