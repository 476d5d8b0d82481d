"""The leading sequencer's clock is two hours ahead for a moment, while a shop with 63 open invoices issues another.
Once the clock is right again, each of them must still be payable."""

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        clock = Clock(c)
        for node in c.nodes("sequencer"):
            stop(c, node)
            start(c, node, clock.env if node["name"].endswith("0") else None)
        make_lead(c, c.nodes("sequencer")[0]["name"])
        c.accepting()
        shop, payer = c.funded(shop="1 FEE", payer="100 USDC 1 FEE")
        till = Daemon(shop)
        issue = lambda: till.post("/invoice", amount="1", asset="USDC", expires="1h")
        files = [issue()["file"] for _ in range(63)]
        make_lead(c, c.nodes("sequencer")[0]["name"])

        clock.impose(0 if CONTROL else 7200)
        time.sleep(1)
        last = shop("invoice", 1, "USDC", "--out", c.scratch / "last.json")
        clock.impose(0)
        time.sleep(1)
        print("moves:", len(last["moves"]), "warnings:", last["warnings"])

        refusals = []
        for number, file in enumerate(files):
            path = c.scratch / f"invoice-{number}.json"
            path.write_text(json.dumps(file))
            if (paid := payer.attempt("pay", path)).code:
                refusals.append(paid["error"]["code"])
        check(
            not refusals,
            f"{len(refusals)} of 63 invoices that had an hour left were refused as {set(refusals)}",
        )
        return "every invoice could be paid"


main(scenario)
