"""A restore gives up a withdrawal, and `veil receipt` calls its receipt broken. That status must last, even while nobody trades. In the control somebody trades after the restored ledger has passed its height."""

from ops_site import *
from patient import steadily


def scenario():
    with fleet(sequencer=1, block_time="500ms") as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="1000 USDC 1 FEE")
        c.quiet(alice, bob)
        back_up(c)
        c.blocks(40)
        receipt = steadily(alice, "withdraw", 7, "USDC")["receipts"][0]
        c.quiet(alice)
        height = c.ledger("status")["height"]
        lose_machines(c)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")

        status = lambda: veil("receipt", "--cluster", c.dir, receipt)["status"]
        if (first := status()) != "broken":
            raise Broken(f"the receipt is {first}")
        until(lambda: c.ledger("status")["final_height"] > height, "later block", 60, 0.5)
        if CONTROL:
            steadily(bob, "withdraw", 1, "USDC")
            c.quiet(bob)
        check((later := status()) == "broken", f"the receipt was broken, and is now {later}")
        result = alice("challenge")
        paid, refusals = result["paid"]["amount"], [it["refusal"] for it in result["challenges"]]
        check(paid == "500", f"its challenge paid {paid} FEE: {refusals}")
        return "the receipt stayed broken, and paid 500 FEE"


main(scenario)
