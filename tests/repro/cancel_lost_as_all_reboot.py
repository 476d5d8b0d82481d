"""An order is cancelled, every sequencer's machine reboots, and all go back to an earlier backup that lacks no receipt. A gateway has a later block that their leader signed, so `orders resume` must not let the cancelled order trade.

With `exchange` the gateway has forgotten that, and only the exchange has kept running. In the control nothing goes back, and an order that was not cancelled trades."""

from fleet import *
from taking import take


def scenario():
    with fleet(exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.quiet(alice, bob)
        group, only_exchange = c.named("sequencer"), "exchange" in sys.argv
        for name in group:
            c.back_up(name)
        c.trading()
        if not CONTROL:
            say("cancel:", alice("cancel", order)["outcome"])
        signed = c.home("gateway-0") / "data" / "signed-block"
        for _ in range(4):
            before = signed.read_bytes()
            until(lambda before=before: signed.read_bytes() != before, "a signed block")

        others = ["gateway-0", *([] if only_exchange else c.named("exchange"))]
        c.cut_power(*group, *others)
        if only_exchange:
            c.erase_evidence("gateway-0")
        for name in [] if CONTROL else group:
            c.restore(name)
        c.start(*group, *others)
        c.trading()
        c.blocks(3)
        c.trading()
        c.operator("orders", "resume", must=False)
        CONTROL and alice.resume_orders()
        c.blocks(3)
        filled = take(bob)
        if CONTROL:
            check(filled != "0", "a power cut ended an order")
            return "the order was resumed"
        check(filled == "0", f"an order whose cancel was done sold {filled} ETH")
        return "the cancelled order did not trade"


main(scenario)
