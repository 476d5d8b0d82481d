"""A builder that joined after a backup is cut off with a proven batch, and rightly stops posting. The sequencer goes back to that backup, and gives a new receipt. The builder reaches the ledger again, but not the sequencer. The prover is down for eight blocks after it has proven the new batch, so only that batch's data is posted. The builder must not settle the lost batch in its place.

In the control the builder reaches the sequencer too."""

from guards_rollback import *
from overtaking import reroute


def scenario():
    with fleet(sequencer=1, builder=2) as c:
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

        until(owner.withdraw, "the receipt that will be lost")
        to_ledger.cut()
        until(lambda: "aggregated" in c.log("builder-0"), "a proof", 120)
        to_sequencer.cut()
        c.cut_power("sequencer-0", "gateway-0")
        # Or the gateway would show the receipt that is lost.
        c.erase_evidence("gateway-0")
        time.sleep(6)
        c.restore("sequencer-0")
        c.start("sequencer-0", "builder-1", "gateway-0")
        trading(c)
        owner.use(0)
        proofs = c.log("builder-1").count('"proven"')
        until(lambda: owner.withdraw(1), "a new receipt")
        receipt = until(lambda: saved_receipt(c, "gateway-0"), "the new receipt's bytes").hex()
        to_ledger.is_cut, to_sequencer.is_cut = False, not CONTROL
        until(lambda: c.log("builder-1").count('"proven"') > proofs, "the new proof", 60, 0.01)
        c.kill("prover-0")
        c.blocks(8)
        c.start("prover-0")

        def outcome():
            status = veil("receipt", "--cluster", c.dir, receipt)["status"]
            return status in ("final", "late", "broken") and status

        status = until(outcome, "the new receipt's outcome", 60, 1)
        say(status, c.status()["refusing"])
        say("the builder posted:", re.findall('T([0-9:.]{10}).*"posts":(\\w+)', c.log("builder-0")))
        check(status != "broken", "the batch that was lost settled, and broke a later receipt")
        return "the receipt that was given after the restore settled"


main(scenario)
