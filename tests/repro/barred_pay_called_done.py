"""A `pay` and an `accept` fail for too few funds, and are then made under new ids. Every folder that repeats
the first ids must report those payments as repeats, and pay nothing more."""

from patient import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.funded(payer="1 USDC 1 FEE", shop="5 ETH 1 FEE")
        invoice, offer = c.scratch / "invoice.json", c.scratch / "offer.json"
        steadily(shop, "invoice", 25, "USDC", "--out", invoice)
        steadily(shop, "offer", "--give", 1, "ETH", "--get", 30, "USDC", "--out", offer)
        requests = [("pay", invoice), ("accept", offer)]

        def named(wallet, request, number):
            return outcome(wallet, *request, "--request-id", f"{request[0]}-{number}")["outcome"]

        if any(named(payer, request, 1) != "failed" for request in requests):
            raise Broken("a first try did not fail")
        payer("fund", 100, "USDC")
        if any(named(payer, request, 2) != "done" for request in requests):
            raise Broken("a second try was not done")
        standby = payer.restored("standby")
        for request in requests:
            for wallet in payer, standby:
                again = outcome(wallet, *request, "--request-id", f"{request[0]}-1")
                check(not again.code and again["repeated"], f"`{request[0]}` says {again.out}")
        check(payer.held() == {"USDC": 46, "ETH": 1}, f"the payer has {show(payer.held())}")
        return "each was paid once"


main(scenario)
