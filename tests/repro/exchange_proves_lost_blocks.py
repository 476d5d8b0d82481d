"""The ledger, the sequencer and the gateway go back to one backup, and so lose a final deposit. Only the exchange has kept running. No gateway may take a trade until the operator gives the blocks up by restarting it.

With `control` nothing goes back.
"""

from guards_rollback import *

LOSS = "lost final blocks"


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        owner, restored = Owner(c), ["ledger-0", "sequencer-0", "gateway-0"]
        c.kill(*restored)
        copy_data(c, *restored)
        c.start(*restored)
        c.trading()
        c.funded(bob="100 USDC")
        height = c.ledger("status")["height"]
        # No reorganization is deeper than three blocks.
        until(lambda: c.ledger("status")["height"] > height + 8, "finality")

        c.cut_power(*restored)
        for name in [] if CONTROL else restored:
            c.restore(name)
        c.start(*restored)
        if not CONTROL:
            (exchange, *_) = members = c.named("exchange")
            until(lambda: LOSS in c.http(exchange, "/ready")[1], "the exchange's objection")
            is_told = lambda: "that the ledger has lost" in c.log("sequencer-0")
            if not check(within(30, is_told), "only the exchange stopped"):
                return None
            until(lambda: c.http("gateway-0", "/ready")[0], "the gateway")
            owner.use(0)
            check(not rival_gets_receipt(owner, 5), "the gateway trades")
            c.kill(*members)
            c.start(*members)
        c.trading()
        owner.use(0)
        until(lambda: owner.withdraw(1), "a receipt")
        return "the gateway traded only while no block was missed"


main(scenario)
