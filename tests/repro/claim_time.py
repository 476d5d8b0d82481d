"""Two parked notes with equal FEE are claimed over 40 blocks apart. Each exit in `history` must have the time of its own claim."""

from datetime import UTC, datetime

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader = c.wallet("trader")
        trader("fund", 100, "USDC")
        trader("exit", "--force", "--wait")
        c.blocks(40)
        began = time.time()
        trader("fund", 7, "ETH", 5 if CONTROL else 4, "FEE")
        trader("exit", "--force", "--wait")
        c.blocks(5)
        [row] = [
            row for row in rows_of(trader) if (row["kind"], row["gave_asset"]) == ("exit", "ETH")
        ]
        if row["batch"] is not None:
            raise Broken("the second note was not parked and claimed")
        early = began - datetime.fromisoformat(row["time"]).timestamp()
        since = datetime.fromtimestamp(began - 13, UTC).isoformat(timespec="seconds")
        print(
            "since the second deposit:",
            [
                (row["kind"], row["gave_asset"] or row["got_asset"])
                for row in rows_of(trader, "--since", since)
                if row["place"] == "rollup"
            ],
        )
        check(
            early <= 13,
            f"the exit of 7 ETH is dated {early:.0f} s before they were even deposited, with 1 s blocks",
        )
        return "each exit has its own time"


main(scenario)
