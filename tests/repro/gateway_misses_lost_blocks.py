"""The ledger, the sequencers and their builders go back to one backup, and so lose a final deposit. The gateway and the exchange have seen that block, so they must take no trades until the operator gives it up.

With `control` nothing goes back.
"""

from raw import *

LOSS = "lost final blocks"


def scenario():
    with fleet(sequencer=1, ledger=1, exchange=1) as c:
        alice, restored = Raw(c), ["ledger-0", "sequencer-0"]
        witnesses = ["gateway-0", *c.named("exchange")]
        until(lambda: c.status()["batches"]["final"], "a final batch")
        c.quiet()
        c.kill(*restored)
        for name in restored:
            shutil.copytree(c.home(name) / "data", c.scratch / f"backup-{name}")
        c.start(*restored)
        c.trading()
        c.funded(bob="100 USDC")
        height = c.ledger("status")["height"]
        # No reorganization is deeper than three blocks.
        until(lambda: c.ledger("status")["height"] > height + 4, "finality")

        c.kill(*restored)
        for name in [] if CONTROL else restored:
            c.restore(name)
        c.start(*restored)

        def verdict():
            if LOSS in c.http("gateway-0", "/ready")[1]:
                return "noticed"
            return alice.send(alice.withdrawal()) == "receipt" and "receipt"

        def is_noticed():
            return until(verdict, "an objection or a receipt", 120, 1) == "noticed"

        c.ready("ledger-0")
        if CONTROL:
            check(not is_noticed(), "the gateway objects to a sound ledger")
            c.trading()
            return "trading went on"
        check(is_noticed(), "a trade was taken on a ledger that has lost final blocks")
        c.kill("gateway-0")
        c.start("gateway-0")
        for name in witnesses:
            until(lambda name=name: LOSS in c.http(name, "/ready")[1], f"{name}'s objection")
        check(alice.send(alice.withdrawal()) != "receipt", "the gateway objects, and trades")
        check(alice.look_up() == "unavailable", "the gateway answers from the older history")

        def is_shut():
            status = c.status()
            named = all(word in (status["refusing"] or "") for word in [LOSS, *witnesses])
            return named and not status["exchanges"][0]["trading"]

        until(is_shut, "a status that names the witnesses")
        refusal = c.rebuild("--yes")
        check(refusal.code and LOSS in refusal.message, "a rebuild says that all is well")

        c.kill(*witnesses)
        c.wipe("gateway-0")
        c.start(*witnesses)
        c.trading()
        until(lambda: alice.withdraw(), "a receipt once the blocks are given up")
        return "the gateway and the exchange noticed the loss"


main(scenario)
