"""The ledger and the sequencer go back to one backup from before `rotate-key receipt`. One gateway has a later block, which the new key has signed, and the other was down. The other must take no trades either.
The control replaces no key."""

from guards_rollback import *

LOSS = "lost final blocks"


def scenario():
    with fleet(sequencer=1, gateway=2) as c:
        restored = ["ledger-0", "sequencer-0"]
        c.kill("gateway-0", *restored)
        copy_data(c, *restored)
        c.start(*restored)
        c.trading()
        if not CONTROL:
            c.operator("rotate-key", "receipt", timeout=200)
        c.blocks(8)

        c.cut_power("gateway-1", *restored)
        for name in restored:
            c.restore(name)
        c.start(*restored, "gateway-1", "gateway-0")
        until(lambda: LOSS in c.http("gateway-1", "/ready")[1], "the witness's objection")
        c.ready("gateway-0")
        is_shut = lambda: LOSS in (c.status()["refusing"] or "")
        check(within(30, is_shut), "only the gateway that saw the lost blocks stopped")
        return "a block under the new key proved the loss"


main(scenario)
