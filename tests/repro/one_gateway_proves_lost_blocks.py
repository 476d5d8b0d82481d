"""The ledger and the sequencer go back to one backup, and so lose a final deposit but no receipt. One gateway has seen that block, and the other was down. The other must take no trades either, until the operator gives the block up.

With `control` nothing goes back.
"""

from guards_rollback import *

LOSS = "lost final blocks"


def scenario():
    with fleet(sequencer=1, gateway=2) as c:
        owner, restored = Owner(c), ["ledger-0", "sequencer-0"]
        c.kill("gateway-0", *restored)
        copy_data(c, *restored)
        c.start(*restored)
        c.trading()
        c.funded(bob="100 USDC")
        height = c.ledger("status")["height"]
        # No reorganization is deeper than three blocks.
        until(lambda: c.ledger("status")["height"] > height + 6, "finality")

        c.cut_power("gateway-1", *restored)
        for name in [] if CONTROL else restored:
            c.restore(name)
        c.start(*restored, "gateway-1", "gateway-0")
        if not CONTROL:
            is_shut = lambda: LOSS in (c.status()["refusing"] or "")
            until(lambda: LOSS in c.http("gateway-1", "/ready")[1], "the witness's objection")
            c.ready("gateway-0")
            if not check(within(60, is_shut), "only the gateway that saw the lost blocks stopped"):
                return None
            owner.use(0)
            check(owner.send(owner.withdrawal()) != "receipt", "the other gateway trades")
            c.kill("gateway-1")
            c.wipe("gateway-1")
            c.start("gateway-1")
        c.trading()
        owner.use(0)
        until(lambda: owner.withdraw(1), "a receipt")
        return "the other gateway traded only while no block was missed"


main(scenario)
