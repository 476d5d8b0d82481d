"""A small withdrawal waits for a later batch. The rest of the funds must be free meanwhile."""

from lib import *


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        (trader,) = c.funded(trader="100 USDC 1 FEE")
        offer = ("offer", "--give", 20, "USDC", "--get", 1, "ETH", "--out")
        trader(*offer, c.scratch / "first.json")
        trader("revoke")
        child = trader.spawn("withdraw", 30, "USDC")
        child.stderr.readline()
        second = trader.attempt(*offer[:2], 40, *offer[3:], c.scratch / "second.json")
        check("kept for a withdrawal" not in second.message, f"an offer fails: {second.message}")
        check(finish(child, 200).code == 0, "the withdrawal failed")
        return "both went through"


main(scenario)
