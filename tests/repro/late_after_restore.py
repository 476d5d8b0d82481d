"""A trade settles after its deadline. A wallet restored from the ledger must call it `late`, as the first one does."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        maker, taker = c.funded(maker="100 USDC 1 FEE", taker="1 ETH 1 FEE")
        c.settle(maker, taker)
        provers, offer = c.nodes("prover"), c.scratch / "offer.json"
        maker("offer", "--give", 10, "USDC", "--get", 1, "ETH", "--out", offer)
        taker("accept", offer)
        if not CONTROL:
            c.kill(*provers)
            c.blocks(55)
            c.start(*provers)
        c.settle(maker)
        statuses = lambda rows: [
            (row["kind"], row["status"]) for row in rows if row["kind"] in ("move", "trade")
        ]
        first = statuses(rows_of(maker))
        if not CONTROL and ("trade", "late") not in first:
            raise Broken(f"the trade was not late: {first}")
        guided = statuses(rows_of(maker.restored("guided")))
        alone, ledgers = Wallet(c, "alone"), c.nodes("ledger")
        bare(alone, "restore", stdin=maker.phrase, ledger=ledgers)
        alone = statuses(bare(alone, "history", "--all", ledger=ledgers)["history"])
        check(
            first == guided == alone,
            f"the first folder has {first}, one restored with a gateway {guided}, one from the ledger alone {alone}",
        )
        return "all three agree"


main(scenario)
