"""A cancel must say no more than it knows: with a fill that it has not heard of, with the ledger down, and as a rerun that reaches no node. In the control no node dies."""

from patient import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        sell = lambda: steadily(maker, "sell", 1, "ETH/USDC", "--price", 2000)["id"]
        order = sell()
        take(taker)
        cancel = maker.attempt("cancel", order)
        said = cancel.json.get("error", cancel.json)
        check(said["ended_orders"] == [], f"an order that was filled counts as ended: {said}")

        order = sell()
        take(taker, "0.5")
        CONTROL or c.kill(*c.nodes("ledger"))
        cancel = maker("cancel", order)
        said = cancel["status"], cancel["filled"], cancel["ended_orders"]
        check(
            said == ("cancelled", "0.5", [order]), f"with the ledger down, the cancel says {said}"
        )
        CONTROL or c.kill(*c.nodes("gateway"), *c.nodes("exchange"))
        rerun = maker.attempt("cancel", order)
        check(rerun.code != 1, f"the order is off the book, and the rerun is {rerun.kind}")
        return "each cancel said what it knew"


main(scenario)
