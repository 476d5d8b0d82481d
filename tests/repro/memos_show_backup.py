"""All sequencers go back to a backup without a reboot, and no batch or gateway shows that it lacks a receipt. Their memos do, even after a further restart."""

from raw import *


def scenario():
    with fleet(sequencer=1 if "alone" in sys.argv else 3) as c:
        group, alice = c.named("sequencer"), Raw(c)
        until(lambda: c.status()["batches"]["final"], "a final batch")
        c.quiet()
        for name in group:
            c.back_up(name)
        c.trading()
        until(alice.withdraw, "a receipt")
        others = ["prover-0", "gateway-0", *c.named("builder")]
        c.kill(*others, *group)
        c.wipe(*c.named("builder"))
        c.erase_evidence("gateway-0")
        for name in group:
            c.restore(name)
        c.start(*others, *group)

        def is_refusing():
            return "older than" in (c.status()["refusing"] or "")

        for start in "first", "second":
            check(within(30, is_refusing), f"at their {start} start they do not notice the backup")
            check(alice.look_up() != "unspent", "they call a note unspent that a receipt has spent")
            c.kill(*group)
            c.start(*group)
        until(is_refusing, "refusal")
        check(c.rebuild("--yes", timeout=200).json.get("rebuilt"), "the rebuild failed")
        until(lambda: alice.withdraw(1), "a receipt after the rebuild")
        return "the memos showed the backup, and the operator decided"


main(scenario)
