"""A listed token's market has rules, and the ledger has just stopped. `cluster publish` must still reach the sequencers. In the control the rules are for a token of the genesis."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        c.operator("list-token", "OIL", "--decimals", 2)
        c.operator("market", "ETH/USDC" if CONTROL else "OIL/USDC", "--halt")
        c.kill("ledger-0")
        done = veil("cluster", "publish", "--dir", c.dir, must=False)
        check(not done.code, f"`cluster publish` failed: {done.message[:80]}")
        return "it needed only the sequencers"


main(scenario)
