"""A sequencer whose clock is far ahead when its group restarts must not move the times of later fills ahead."""

from datetime import datetime

from faulty import *
from patient import steadily


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        clock, (sequencer,) = Clock(c), c.nodes("sequencer")
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="5000 USDC 1 FEE")
        clock.set(0 if CONTROL else 2 * 3600)
        stop(c, sequencer)
        forget_time(c, sequencer["name"])
        start(c, sequencer, clock.env)
        sell = ("sell", 1, "ETH/USDC", "--price", 2000)
        # It has no request id, or each try would repeat a refusal that has since passed.
        until(lambda: alice.attempt(*sell).code == 0, "an order after the restart")
        steadily(bob, "buy", 1, "ETH/USDC", "--price", 2000)
        (fill,) = until(lambda: bob.history("trade"), "fill")
        dated = datetime.fromisoformat(fill["time"])
        ahead = dated.timestamp() - time.time()
        check(abs(ahead) < 600, f"a fill is dated {ahead:.0f} s ahead")
        return "the fill has the true time"


main(scenario)
