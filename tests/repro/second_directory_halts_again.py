"""A market is halted from one copy of the cluster's directory and resumed from another. The first then sets another market's lot, which must leave that market open."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        c.operator("market", "ETH/USDC", "--halt")
        other = shutil.copytree(c.dir, c.scratch / "other")
        veil("operator", "market", "ETH/USDC", "--resume", "--cluster", other)
        said = c.operator("market", "BTC/USDC", "--lot", "0.1").err
        is_halted = c.operator("market", "ETH/USDC")["halted"]
        check(not is_halted, f"setting BTC's lot halted ETH/USDC, and said {said!r}")
        return "the market stayed open"


main(scenario)
