"""A rebuild gives up two payments. A rerun of one must fail and pay nothing, and later reruns in any folder must pay it once.
Another folder pays the other first, and a rerun must then say `done`."""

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
        check(outcome(payer, *first).kind == "failed", "a broken payment did not fail")
        check(not shop.held(), "the run that failed has paid")
        for wallet in payer, standby, payer:
            check(not outcome(wallet, *first).code, "a rerun after the failure was not done")
        if outcome(standby, *second).code:
            raise Broken("the standby did not pay")
        check(not outcome(payer, *second).code, "a payment that another folder made has failed")
        check(shop.held() == {"USDC": 35}, f"the shop has {show(shop.held())}")
        return "both folders agree on each payment"


main(scenario)
