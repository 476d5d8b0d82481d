"""The leading sequencer's clock is two hours ahead for a moment, so a `pay` and an `accept` fail as expired.
Once the clock is right again, reruns in two folders must carry each out once."""

from faulty import *
from patient import outcome


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        clock = Clock(c)
        for node in c.nodes("sequencer"):
            stop(c, node)
            start(c, node, clock.env if node["name"].endswith("0") else None)
        make_lead(c, c.nodes("sequencer")[0]["name"])
        c.accepting()
        payer, shop = c.funded(payer="100 USDC 1 FEE", shop="1 ETH 1 FEE")
        standby = payer.restored("standby")
        invoice, offer = c.scratch / "invoice.json", c.scratch / "offer.json"
        shop("invoice", 25, "USDC", "--expires", "1h", "--out", invoice)
        shop("offer", "--give", 1, "ETH", "--get", 30, "USDC", "--out", offer)
        requests = [("pay", invoice, "--request-id", "a"), ("accept", offer, "--request-id", "b")]
        make_lead(c, c.nodes("sequencer")[0]["name"])

        clock.impose(0 if CONTROL else 7200)
        time.sleep(1)
        first = [payer.attempt(*request)["outcome"] for request in requests]
        clock.impose(0)
        time.sleep(1)

        for request, was in zip(requests, first, strict=True):
            there, here = (outcome(it, *request)["outcome"] for it in (standby, payer))
            check(
                there == here == "done" and was == ("done" if CONTROL else "failed"),
                f"`{request[0]}` was {was}, is then {there} in another folder, and {here} in the first",
            )
        check(shop.held() == {"USDC": 55}, f"the shop holds {show(shop.held())}")
        return "each request was carried out once"


main(scenario)
