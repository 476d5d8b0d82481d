"""A trader claims a parked note, and then makes over 8,192 more entries. A restored wallet's history must have the same rows, and add up to the balance."""

from books import *

DEPOSITS = 3 if sys.argv[1:] == ["control"] else 36


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader = c.wallet("trader")
        trader("fund", 100, "USDC")
        trader("exit", "--force", "--wait")
        c.blocks(5)
        # Each deposit of 512 tokens is 256 notes, and so 256 entries.
        tokens = lambda amount: [word for nth in range(512) for word in (amount, f"T{nth}")]
        trader("faucet", *tokens(DEPOSITS), 1000, "FEE")
        for _ in range(DEPOSITS):
            trader("deposit", *tokens(1))
        c.blocks(5)
        c.settle(trader)
        in_usdc = lambda rows: [
            (row["kind"], row["gave_amount"] or row["got_amount"], bool(row["time"]))
            for row in rows
            if "USDC" in (row["gave_asset"], row["got_asset"])
        ]
        first, restored = rows_of(trader), rows_of(trader.restored("restored"))
        print("kind, USDC, has a time:", in_usdc(first), "against", in_usdc(restored))
        check(
            in_usdc(first) == in_usdc(restored),
            f"the restored history's rows add up to {summed(restored)[1].get('USDC')} USDC on the ledger, the first folder's to {summed(first)[1].get('USDC')}, and the account holds {on_ledger(trader, 'USDC')}",
        )
        return "the rows are the same"


main(scenario)
