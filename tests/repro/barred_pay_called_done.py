"""A `pay` and an `accept` are `refused` for too few funds, and are then made under new ids, as the manual asks.
Another folder that repeats the refused ids must say `refused`, or one payment is booked under two ids."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]  # Nothing is paid under a new id.


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.funded(payer="1 USDC 1 FEE", shop="5 ETH 1 FEE")
        invoice, offer = c.scratch / "invoice.json", c.scratch / "offer.json"
        steadily(shop, "invoice", 25, "USDC", "--out", invoice)
        steadily(shop, "offer", "--give", 1, "ETH", "--get", 30, "USDC", "--out", offer)
        requests = [("pay", invoice), ("accept", offer)]

        def named(wallet, request, number):
            return outcome(wallet, *request, "--request-id", f"{request[0]}-{number}")["outcome"]

        if any(named(payer, request, 1) != "refused" for request in requests):
            raise Broken("a first try was not refused")
        payer("fund", 100, "USDC")
        if not CONTROL and any(named(payer, request, 2) != "done" for request in requests):
            raise Broken("a second try was not done")
        standby = payer.restored("standby")
        for request in requests:
            here, there = (named(wallet, request, 1) for wallet in (payer, standby))
            check(
                here == there == "refused",
                f"a barred `{request[0]}` is {here} in its own folder, and {there} in another",
            )
        return "each barred id is refused in both folders"


main(scenario)
