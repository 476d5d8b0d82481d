"""A cluster of 0.5.0 is restored from a machine whose clock is an hour ahead. A market is then halted, and the sequencer restarts. The market must stay halted. In the control the clock is right.

Needs libfaketime, and release 0.5.0 as VEIL_OLD."""

from ops_site import *


def wrong_clock():
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise Broken("libfaketime is missing")
    offset = "+0" if CONTROL else "+1h"
    return {"LD_PRELOAD": str(library), "FAKETIME": offset, "DONT_FAKE_MONOTONIC": "1"}


def scenario():
    new = lib.VEIL
    use(OLD)
    with fleet(sequencer=1, exchange=1, block_time="500ms") as c:
        c.operator("market", "ETH/USDC", "--lot", "0.1")
        back_up(c)
        lose_machines(c)
        use(new)
        if (restored := restore(c, env=wrong_clock())).code:
            raise Broken(f"the restore failed: {restored.message}")
        c.start_rules()
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="500 USDC 1 FEE")

        c.operator("market", "ETH/USDC", "--halt")
        c.stop("sequencer-0")
        c.start("sequencer-0")
        c.trading()
        if not c.operator("market", "ETH/USDC")["halted"]:
            alice("sell", 1, "ETH/USDC", "--price", 100)
            bob("buy", 1, "ETH/USDC", "--price", 100)
            check(False, f"a restart lifted the halt, and the buyer now has {show(bob.held())}")
        return "the market stayed halted"


main(scenario)
