"""An order is cancelled and an action is refused. The sequencer then goes back to a backup from the same block, after a reboot, and every witness is erased. The cancelled order must not trade, whatever the operator runs, and no copy of the action may get a receipt. Another order must trade once its owner has resumed it.
In the control the sequencer keeps its latest data."""

from raw import *
from taking import take


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        cancelled = alice("sell", 1, "ETH/USDC", "--price", 1990)["id"]
        kept = alice("sell", 0.5, "ETH/USDC", "--price", 2000)["id"]
        raw = Raw(c)
        c.quiet(alice, bob)
        # The ledger makes no block meanwhile, so that no height shows the loss.
        c.ledger("set", "--stalled", "true")
        until(lambda: not c.status()["accepting"], "refusal")
        c.back_up("sequencer-0")
        c.operator("orders", "resume")
        # The phone then stays away, as it would cancel the order again.
        alice.copy("phone")("cancel", cancelled)
        action = raw.withdrawal()
        refusal = until(lambda: (it := raw.send(action, True)) != "unknown" and it, "an answer")
        if refusal in ("receipt", "other_era"):
            raise Broken(f"the resend got {refusal}")

        nodes = ["sequencer-0", "gateway-0", *c.named("exchange")]
        c.cut_power(*nodes)
        c.erase_evidence("gateway-0")
        if not CONTROL:
            c.restore("sequencer-0")
        c.ledger("set", "--stalled", "false")
        c.start(*nodes)
        c.trading()
        if (suspended := c.status()["suspended_orders"]) != (1 if CONTROL else 2):
            raise Broken(f"{suspended} orders are suspended")

        c.operator("orders", "resume", must=False)
        c.blocks(3)
        check(take(bob) == "0", "an order traded that its owner has not resumed")
        answers = [raw.send(action, resend) for resend in (False, True)]
        check("receipt" not in answers, f"an action that was refused ({refusal}) got {answers}")
        if not problems:
            (order,) = Daemon(alice).post("/orders/resume", ids=[kept])["orders"]
            check(order["status"] == "open", f"the resumed order is {order['status']}")
            check(take(bob) == "0.5", "not just the resumed order traded")
        return "only what its owner asked for came back"


main(scenario)
