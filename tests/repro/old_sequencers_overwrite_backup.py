"""The sequencers lose their disks, and are started on an old copy of one, with `trust-disk`, while `cluster backup --follow` runs. The backup has a later receipt, and must be left as it is, so that a restore from it settles that receipt. In the control the backup is stopped first."""

from ops_site import *


def scenario():
    with fleet() as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        sequencers = c.named("sequencer")
        copied = next(node["name"] for node in c.nodes("sequencer") if not node["leader"])
        c.back_up(copied)
        alice("withdraw", 10, "USDC")
        c.quiet(alice)

        # The prover is slow, so this receipt has not settled when the sequencers' disks are lost.
        follower = follow(c)
        until(lambda: "Following" in c.log("backup"), "first backup")
        alice("withdraw", 20, "USDC")
        c.signal(signal.SIGSTOP, "prover-0")
        receipt = alice.history("withdrawal")[-1]["receipt"]
        time.sleep(5)
        c.cut_power(*sequencers)
        time.sleep(3)
        if CONTROL:
            follower.terminate(), follower.wait(30)
        manifests = lambda: sorted(it.name for it in place(c).glob("manifest-*"))
        before = manifests()

        c.wipe(*(name for name in sequencers if name != copied))
        c.restore(copied)
        c.start(*sequencers)
        trust_disk(c, copied)
        until(lambda: "older than the ledger" in (c.status().get("refusing") or ""), "objection")
        say("status:", c.status()["refusing"])
        within(25, lambda: manifests() != before)
        say(before, "became", manifests(), "and the backup said:", c.log("backup")[-600:])
        check(manifests() == before, "sequencers on old disks overwrote the backup")
        follower.terminate(), follower.wait(30)

        lose_machines(c)
        restored = restore(c)
        check(restored.code == 0, f"the restore failed: {restored.message}")
        c.blocks(15)
        state = veil("receipt", receipt, "--cluster", c.dir, must=False).json
        say("the receipt:", state)
        check(
            state.get("status") in SETTLED, f"after a restore, the receipt is {state.get('status')}"
        )
        return "the backup was left as it was, and its receipt settled"


main(scenario)
