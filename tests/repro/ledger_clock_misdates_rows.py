"""The leading ledger replica's clock jumps by an hour. Blocks, and so the rows of a history, must keep the true time."""

from datetime import datetime

from books import *
from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        clocks, wallet = {}, c.wallet("wallet")
        for node in c.nodes("ledger"):
            clocks[node["name"]] = Clock(c)
            stop(c, node)
            start(c, node, clocks[node["name"]].env)
        for amount, offset in enumerate((-3600, 3600), 1):
            clock = clocks[c.leader("ledger")["name"]]
            clock.impose(0 if CONTROL else offset)
            before = time.time()
            wallet("faucet", amount, "ETH", "--wait")
            c.blocks(4)
            row = [it for it in wallet.history("faucet") if it["got_asset"] == "ETH"][-1]
            shown = datetime.fromisoformat(row["time"]).timestamp()
            check(
                before - 60 <= shown <= time.time() + 60,
                f"a row is dated {shown - before:+.0f} s off",
            )
            clock.impose(0)
        return "the other two clocks outvoted it"


main(scenario)
