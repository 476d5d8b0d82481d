"""All sequencers lose power just after a receipt. Two come back, and the operator trusts a disk. Trades must be refused for only about ten blocks (R20).

The control lets that receipt become final first."""

from raw import *


def scenario():
    with fleet(block_time="4s") as c:
        raw, (first, second, _) = Raw(c), c.named("sequencer")
        until(lambda: c.status()["batches"]["final"], "first batch", 120)
        if not raw.withdraw():
            raise Broken("the withdrawal was refused")
        if CONTROL:
            until(raw.final_actions, "final action", 120)
        c.cut_power(*c.named("sequencer"))
        c.start(first, second)
        trust_disk(c, first)
        c.ready(first, second)
        start = c.ledger("status")["height"]
        c.trading(200)
        blocks = c.ledger("status")["height"] - start
        check(blocks <= 14, f"trades were refused for {blocks} blocks after `trust-disk`")
        return f"trades were refused for {blocks} blocks"


main(scenario)
