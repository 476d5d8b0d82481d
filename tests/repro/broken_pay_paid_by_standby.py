"""A rebuild gives up two payments. One is called `refused`, and no folder may then pay its request id. Another folder pays the other
first, and a rerun must then say `done`."""

from patient import *


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        (payer,) = c.funded(payer="100 USDC 1 FEE")
        shop, requests = c.wallet("shop"), []
        for name, amount in ("first", 10), ("second", 25):
            shop("invoice", amount, "USDC", "--out", c.scratch / name)
            requests.append(("pay", c.scratch / name, "--request-id", name))
        c.settle(payer)
        (sequencer,), (prover,) = c.nodes("sequencer"), c.nodes("prover")
        c.pause(prover)
        for request in requests:
            payer(*request)
        c.kill(sequencer, *c.nodes("builder"))
        for node in sequencer, *c.nodes("builder"):
            shutil.rmtree(c.dir / node["name"] / "data")
        c.resume()
        c.start(sequencer, *c.nodes("builder"))
        rebuild = lambda: veil("cluster", "rebuild", "--dir", c.dir, "--yes", must=False)
        until(lambda: rebuild().json.get("rebuilt"), "rebuild", 200, 1)
        c.accepting()
        # A final batch that passes their places shows that the receipts are broken.
        payer("fund", 1, "ETH")
        statuses = lambda: [row["status"] for row in payer.history("payment")]
        until(lambda: statuses() == ["broken"] * 2, "broken receipts", 200, 1)

        first, second = requests
        standby = payer.restored("standby")
        if outcome(payer, *first).kind != "refused":
            raise Broken("a payment with a broken receipt was not refused")
        check(outcome(standby, *first).code, "a refused payment was done in another folder")
        if outcome(standby, *second).code:
            raise Broken("the standby did not pay")
        check(not outcome(payer, *second).code, "a payment that another folder made was refused")
        check(shop.held() == {"USDC": 25}, f"the shop has {show(shop.held())}")
        return "both folders agree on each payment"


main(scenario)
