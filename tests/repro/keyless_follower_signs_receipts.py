"""A follower hangs, so the operator replaces the receipt key `--without` it. It wakes by itself and is ready. A look-up must still give the receipt that the action got (R4, L9), and a second device must find the first one's withdrawal (W19).

The control wakes it before the key is replaced."""

from rig import *

isolate()


def scenario():
    with rig(disks=False, ledger=1, gateway=1, prover=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        phone, group = alice.restored("phone"), c.named("sequencer")
        hung = group[(group.index(c.leader("sequencer")["name"]) + 1) % 3]
        c.signal(signal.SIGSTOP, hung)
        if not CONTROL:
            c.operator("rotate-key", "receipt", "--without", hung)
        c.signal(signal.SIGCONT, hung)
        if CONTROL:
            c.operator("rotate-key", "receipt")
        c.ready(hung)
        c.blocks(55)
        c.trading()
        (receipt,) = alice("withdraw", 10, "USDC")["receipts"]

        # The gateway asks a follower while it cannot reach the leader.
        cut = c.cut(["gateway-0"], [it for it in group if it != hung])
        seen, listed = phone.attempt("balance"), phone.attempt("history")
        c.heal(cut)
        shown = [it["receipt"] for it in listed.json.get("history", []) if it["receipt"]]
        check(
            shown == [receipt],
            f"the second device lacks the receipt, and shows {show(amounts(seen['balances']))} of 90: {seen.message}",
        )
        return "the second device found the same receipt"


main(scenario)
