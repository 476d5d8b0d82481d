"""After a cut of the fee, the ledger and the sequencers lose power and start in some order: resting orders must be suspended, and stand once their owner resumes them."""

from fleet import *


def scenario():
    with fleet("--fee", "0.0016", exchange=3, block_time="700ms") as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.operator("set-fee", "0.0008")
        until(lambda: c.operator("status")["fee"] == "0.0008", "lower fee", 120, 1)
        c.blocks(2)
        order = alice("sell", 1, "ETH/USDC", "--price", 200)

        names = c.named("sequencer") + c.named("ledger")
        c.cut_power(*names)
        for name in reversed(names) if CONTROL else names:
            c.start(name)
            time.sleep(2)
        c.accepting()
        status = alice("orders", order["id"])["status"]
        check(status == "suspended", f"before its owner's word the order is {status}")
        alice.resume_orders()
        order = alice("orders", order["id"])
        say("the fee is", c.operator("status")["fee"], "and the order is", order["status"])
        check(
            order["status"] == "open",
            f"the fee never rose, but the order was ended: {order['reason']}",
        )
        return "the order still stands"


main(scenario)
