"""A `pay` or `accept` is `refused` for too few funds, which then arrive. No folder may take that invoice or offer under the same request id."""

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
            if named(payer, request).kind != "refused":
                raise Broken(f"`{request[0]}` was not refused")
        payer("fund", 100, "USDC")
        standby = payer.restored("standby")
        for request in requests:
            again = named(standby, request)
            check(again.kind == "refused", f"a refused `{request[0]}` was done in another folder")
            steadily(standby, *request)
            check(named(payer, request).kind == "refused", "the refusal did not last")
        check(payer.held() == {"USDC": 46, "ETH": 1}, f"the payer has {show(payer.held())}")
        return "each refusal binds its id, and no other"


main(scenario)
