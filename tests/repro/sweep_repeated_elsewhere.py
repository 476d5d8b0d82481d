"""A second folder repeats the request id of a cancel of all, after a new order has been placed. It must leave that
order. In the control it gives another id, and must end it."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (laptop,) = c.funded(laptop="5 ETH 5 FEE")
        phone = laptop.restored("phone")
        phone("balance")
        laptop("sell", 1, "ETH/USDC", "--price", 2000)
        laptop("cancel", "--all", "--request-id", "flat")
        later = laptop("sell", 1, "ETH/USDC", "--price", 2100)["id"]
        again = phone("cancel", "--all", "--request-id", "other" if CONTROL else "flat")
        status = laptop("orders", later)["status"]
        check(status == ("cancelled" if CONTROL else "open"), f"the later order is {status}")
        check(again["repeated"] != CONTROL, f"the second call has repeated: {again['repeated']}")
        return "only a new request ended the later order"


main(scenario)
