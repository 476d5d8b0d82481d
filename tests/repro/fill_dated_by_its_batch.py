"""A resting order fills late in a quiet batch, while its wallet is away. The history must have the time of the fill."""

from datetime import datetime

from books import *


def scenario():
    with cluster("2s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="5 ETH 1 FEE", taker="5000 USDC 1 FEE")
        c.settle(maker, taker)
        # Its move opens the batch.
        maker("sell", 1, "ETH/USDC", "--price", 2000)
        c.blocks(6)
        before = time.time()
        taker("buy", 1, "ETH/USDC", "--price", 2000)
        after = time.time()
        (trade,) = maker.history("trade")
        shown = datetime.fromisoformat(trade["time"]).timestamp()
        check(before - 3 <= shown <= after + 3, f"the fill is dated {shown - before:+.0f} s off")
        return "the fill has its own time"


main(scenario)
