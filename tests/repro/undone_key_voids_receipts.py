"""The receipt key is replaced after the last backup, a withdrawal gets its receipt, and the cluster is restored from that backup with all of its keys. The owner must be able to collect compensation for that receipt. In the control the key is not replaced."""

from ops_site import *
from patient import steadily


def scenario():
    with fleet(sequencer=1, block_time="500ms") as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
        steadily(bob, "withdraw", 1, "USDC")
        c.quiet(alice, bob)
        back_up(c)
        if not CONTROL:
            c.operator("rotate-key", "receipt")
        receipt = steadily(alice, "withdraw", 7, "USDC")["receipts"][0]
        c.quiet(alice)
        height = c.ledger("status")["height"]
        lose_machines(c)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")

        # A batch from after the receipt's height proves it false.
        until(lambda: c.ledger("status")["final_height"] > height, "later block", 60, 0.5)
        steadily(bob, "withdraw", 1, "USDC")
        c.quiet(bob)
        looked_up = veil("receipt", "--cluster", c.dir, receipt, must=False)
        check(looked_up.json.get("status") == "broken", f"`veil receipt` says: {looked_up.message}")
        result = alice("challenge")
        paid, refusals = result["paid"]["amount"], [it["refusal"] for it in result["challenges"]]
        check(paid == "500", f"the lost receipt paid {paid} FEE: {refusals}")
        return "the lost receipt paid 500 FEE"


main(scenario)
