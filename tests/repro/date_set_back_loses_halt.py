"""The replicas once booted with clocks a day ahead, and the operator set the date back as docs/recovery.md says. All clocks are right since.

A sequencer's disk is copied, a market is halted, and the sequencer goes back to that copy, with `logged-rules` left as it is. The market must
stay halted. In the control the clocks were never wrong.
"""

from faulty import Clock, forget_time
from fleet import *

REPLICAS = "ledger-0", "sequencer-0"


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="5000 USDC 1 FEE")
        clock = Clock(c)
        clock.set(0 if CONTROL else 86400)
        c.cut_power(*REPLICAS)
        forget_time(c, c.scratch / "hosts")
        c.start(*REPLICAS, env=clock.env)
        c.trading()
        c.blocks(2)
        clock.set(0)
        forget_time(c, c.scratch / "hosts")
        time.sleep(3)
        CONTROL or say(c.operator("orders", "set-date-back").json)
        c.trading()

        c.operator("market", "ETH/USDC", "--tick", "0.5")
        c.quiet(alice, bob)
        c.back_up("sequencer-0")
        c.trading()
        if not c.operator("market", "ETH/USDC", "--halt")["halted"]:
            raise Broken("the halt was not confirmed")
        time.sleep(1)

        c.cut_power("sequencer-0")
        c.restore("sequencer-0")
        c.start("sequencer-0")
        c.ready("sequencer-0")
        until(lambda: not c.rebuild("--yes").code, "rebuild", 60, 1)
        c.trading()
        check(c.operator("market", "ETH/USDC")["halted"], "going back to the copy lifted the halt")
        alice.attempt("sell", 1, "ETH/USDC", "--price", 1000)
        bought = bob.attempt("buy", 1, "ETH/USDC", "--price", 1000, "--ioc")
        check(bought.json.get("filled") != "1", "an order filled in the halted market")
        return "the market stayed halted"


main(scenario)
