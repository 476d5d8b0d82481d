"""An exit waits for a batch. `history --since` today must list it, and `--until` a day in 2020 must not."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader, _ledgers = c.wallet("trader"), c.nodes("ledger")
        trader("fund", 100, "USDC")
        c.settle(trader)
        if not CONTROL:
            c.kill(*c.nodes("prover"))
        trader("exit", "--force", *(["--wait"] if CONTROL else []))
        c.blocks(5)
        exits = lambda *flags: [
            (row["status"], row["time"]) for row in rows_of(trader, *flags) if row["kind"] == "exit"
        ]
        every, lately, long_ago = (
            exits(),
            exits("--since", "2021-01-01"),
            exits("--until", "2020-12-31"),
        )
        if not every:
            raise Broken("no exit is listed")
        check(
            lately == every and not long_ago,
            f"the exit's rows are {every}; since 2021 there are {len(lately)}, and until 2020 {len(long_ago)}",
        )
        return "the exit is listed under its date"


main(scenario)
