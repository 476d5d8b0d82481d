"""An order for 25 s is placed when the ledger has stood still for half a minute. Its `expires_at` is already past, and the order trades later.

In the control the ledger keeps running.
"""

from datetime import datetime

from fleet import *

STALL_S, LIFE_S = 35, 25


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        # A wallet that has traded needs no move for a short order.
        bob("buy", 1, "ETH/USDC", "--price", 2000)
        alice("sell", 1, "ETH/USDC", "--price", 2000, "--ioc")
        c.settle(alice)
        if not CONTROL:
            c.stall(True)
            time.sleep(STALL_S)
        order = alice("sell", 1, "ETH/USDC", "--price", 2000, "--expires", f"{LIFE_S}s")
        placed_at, ends_at = time.time(), datetime.fromisoformat(order["expires_at"]).timestamp()
        say(order["status"], order["created_at"], order["expires_at"])
        c.stall(False)
        c.trading()
        if bob("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")["status"] != "filled":
            raise Broken("the order did not trade")
        check(
            time.time() < ends_at,
            f"an order for {LIFE_S} s was said to expire {ends_at - placed_at:+.0f} s from its placing, "
            f"and traded {time.time() - ends_at:.0f} s after its `expires_at`",
        )
        return "the order traded before its `expires_at`"


main(scenario)
