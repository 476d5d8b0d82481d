"""After the last backup, Alice withdraws three times, and Bob deposits and withdraws once. The cluster is then restored. Each old folder must collect 500 FEE for each receipt that the bond has paid for. In the control Bob deposits before the backup, and Alice withdraws once."""

from ops_site import *
from patient import steadily


def scenario():
    with fleet(sequencer=1, block_time="500ms") as c:
        alice, carol = c.funded(alice="100 USDC 1 FEE", carol="100 USDC 1 FEE")
        if CONTROL:
            (bob,) = c.funded(bob="100 USDC 1 FEE")
        steadily(carol, "withdraw", 1, "USDC")
        c.quiet(alice, carol)
        back_up(c)
        if not CONTROL:
            (bob,) = c.funded(bob="100 USDC 1 FEE")
        for amount in [1] if CONTROL else [1, 2, 3]:
            steadily(alice, "withdraw", amount, "USDC")
        steadily(bob, "withdraw", 1, "USDC")
        c.quiet(alice, bob)
        height = c.ledger("status")["height"]
        lose_machines(c)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")

        # A batch from after the receipts' heights proves them false.
        until(lambda: c.ledger("status")["final_height"] > height, "later block", 60, 0.5)
        steadily(carol, "withdraw", 1, "USDC")
        c.quiet(carol)
        for wallet in alice, bob:
            first = wallet("challenge")
            upheld = [it["receipt"] for it in first["challenges"] if not it["refusal"]]
            if not upheld:
                raise Broken(f"no challenge was upheld: {first.json}")
            again = wallet.restored(f"{wallet.dir.name}-again")
            tries = [first, wallet("challenge"), again("challenge")]
            tries += [again.attempt("challenge", receipt) for receipt in upheld]
            paid = sum(Decimal(it["paid"]["amount"]) for it in tries if not it.code)
            check(
                paid == 500 * len(upheld),
                f"the bond paid for {len(upheld)} of {wallet.dir.name}'s receipts, "
                f"and the old and new folders collected {paid} FEE of {500 * len(upheld)}",
            )
        say("the bond is now", c.operator("status")["bond"])
        return "each lost receipt paid 500 FEE"


main(scenario)
