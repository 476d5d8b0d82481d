"""A second folder repeats a `cancel --all --hard` that is done, after the first has made an order and an offer.
The repeat must pay for no move, and leave both open."""

from patient import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, taker = c.funded(laptop="10 ETH 1 FEE", taker="100 USDC 1 FEE")
        phone, file = laptop.restored("phone"), c.scratch / "offer"
        cancel = "cancel", "--all", "--hard", "--request-id", "stop"
        steadily(laptop, "sell", 1, "ETH/USDC", "--price", 2000)
        if not steadily(laptop, *cancel)["moves"]:
            raise Broken("the first run spent no note")
        steadily(laptop, "sell", 1, "ETH/USDC", "--price", 2001)
        steadily(laptop, "offer", "--give", 1, "ETH", "--get", 10, "USDC", "--out", file)
        again = steadily(phone, *cancel)
        check(again["repeated"], "the repeat was taken for a first run")
        check(not again["moves"], f"the repeat paid for {len(again['moves'])} moves")
        check(len(laptop("orders")["orders"]) == 1, "the repeat ended a later order")
        check(not outcome(taker, "accept", file).code, "the repeat ended a later offer")
        return "the repeat did nothing"


main(scenario)
