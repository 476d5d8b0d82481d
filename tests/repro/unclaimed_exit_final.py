"""A note is parked and nobody has claimed it when the rollup freezes. `history` must not list its exit as `final`."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1, "--exit-delay", 50) as c:
        trader, other = c.wallet("trader"), c.wallet("other")
        trader("fund", 100, "USDC")
        c.settle(trader)
        trader("offer", "--give", 10, "USDC", "--get", 1, "ETH", "--out", c.scratch / "offer.json")
        trader("exit", "--force")
        until(
            lambda: all(row["status"] != "receipted" for row in rows_of(trader)),
            "settlement",
            60,
            1,
        )
        c.blocks(25)
        if CONTROL:
            trader("exit", "--force")
        c.kill(*c.nodes("sequencer"))
        other("faucet", 1, "USDC")
        other("deposit", 1, "USDC")
        ledgers = c.nodes("ledger")
        until(lambda: "frozen" in bare(other, "balance", ledger=ledgers).err, "freeze", 120, 2)
        rows, now = (
            bare(trader, "history", "--all", ledger=ledgers)["history"],
            bare(trader, "balance", ledger=ledgers),
        )
        left = sum(
            Decimal(row["gave_amount"])
            for row in rows
            if (row["kind"], row["status"], row["gave_asset"]) == ("exit", "final", "USDC")
        )
        paid = amounts(now["ledger_balances"]).get("USDC", 0)
        check(
            left == paid,
            f"history lists exits of {left} USDC as final, but the account was paid {paid}, and the rollup still holds {show(amounts(now['balances']))}",
        )
        return "the final exits are those that were paid"


main(scenario)
