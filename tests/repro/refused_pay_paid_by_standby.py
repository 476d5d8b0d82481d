"""A `pay` and an `accept` fail for too few funds, which must cost nothing. The funds then arrive, and the reruns in two folders must pay once."""

from patient import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.funded(payer="1 USDC 1 FEE", shop="5 ETH 1 FEE")
        invoice, offer = c.scratch / "invoice.json", c.scratch / "offer.json"
        steadily(shop, "invoice", 25, "USDC", "--out", invoice)
        steadily(shop, "offer", "--give", 1, "ETH", "--get", 30, "USDC", "--out", offer)
        requests = [("pay", invoice), ("accept", offer)]
        named = lambda wallet, request: outcome(wallet, *request, "--request-id", request[0])
        for request in requests:
            check(named(payer, request).kind == "failed", f"`{request[0]}` did not fail")
        check(payer.held(fee=True) == {"USDC": 1, "FEE": 1}, "the failures cost a fee")
        payer("fund", 100, "USDC")
        standby = payer.restored("standby")
        for request in requests:
            there, here = named(standby, request), named(payer, request)
            check(
                there.code == here.code == 0 and there["receipt"] == here["receipt"],
                f"the folders say {there.out} and {here.out}",
            )
        check(payer.held() == {"USDC": 46, "ETH": 1}, f"the payer has {show(payer.held())}")
        return "each was paid once"


main(scenario)
