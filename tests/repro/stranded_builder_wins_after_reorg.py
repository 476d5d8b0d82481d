"""A builder that joined after a backup posts its first batch, and is cut off. A reorganization drops that post, so the sequencer goes back to the backup unnoticed, and gives a new receipt. The builder reaches the ledger again, but not the sequencer. It must not settle the lost batch in that receipt's place."""

from guards_rollback import *
from overtaking import reroute


def scenario():
    with fleet(block_time="2s", sequencer=1, builder=2) as c:
        c.stop("builder-0", "builder-1")
        (to_sequencer,), (to_ledger,) = (
            reroute(c, "builder-0", it) for it in ("sequencer", "ledger")
        )
        # A sequencer that starts forgets a builder that stays silent.
        c.stop("sequencer-0")
        c.start("sequencer-0", "builder-1")
        c.trading(180)
        owner = Owner(c)
        c.back_up("sequencer-0")
        trading(c)
        c.start("builder-0")
        c.ready("builder-0")
        c.kill("builder-1")
        time.sleep(2)
        trading(c)

        def included():
            return c.status()["batches"]["included"]

        before = included()
        until(owner.withdraw, "the receipt that will be lost")
        until(lambda: included() > before, "its batch in a block", 120, 0.05)
        to_ledger.cut()
        to_sequencer.cut()
        c.cut_power("sequencer-0", "gateway-0")
        c.ledger("reorg", "--depth", 3, "--transactions", "drop")
        # Or the gateway would show the receipt that is lost.
        c.erase_evidence("gateway-0")
        c.restore("sequencer-0")
        c.start("sequencer-0", "builder-1", "gateway-0")
        trading(c)
        owner.use(0)
        until(lambda: owner.withdraw(1), "a new receipt")
        c.kill("prover-0")
        receipt = until(lambda: saved_receipt(c, "gateway-0"), "the new receipt's bytes").hex()
        to_ledger.is_cut = False
        c.blocks(6)
        c.start("prover-0")

        def outcome():
            status = veil("receipt", "--cluster", c.dir, receipt)["status"]
            return status in (*SETTLED, "broken") and status

        status = until(outcome, "the new receipt's outcome", 120, 1)
        check(status != "broken", "the batch that was lost settled, and broke a later receipt")
        return "the receipt that was given after the restore settled"


main(scenario)
