"""A builder that joined after a backup cannot reach the ledger, and keeps trying to post a proven batch. Its packets to the sequencer are then dropped too. The sequencer goes back to that backup at once, and gives a new receipt. The builder now reaches the ledger. Its post must not break that receipt. Needs nft.

The control waits 4 s before the restore."""

from guards_rollback import *
from overtaking import reroute
from rig import isolate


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
        # Its next round of posts has both the data and the proof.
        until(lambda: "could not post" in c.log("builder-0"), "a failed post", 60)
        time.sleep(1.5)
        later = owner.withdrawals([1] * 40)
        port = to_sequencer.address.split(":")[1]
        rules = f"table ip t {{\n chain i {{\n type filter hook input priority 0\n tcp dport {port} drop\n tcp sport {port} drop\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        began = time.monotonic()
        c.cut_power("sequencer-0", "gateway-0")
        # Or the gateway would show the receipt that is lost.
        c.erase_evidence("gateway-0")
        time.sleep(4 if CONTROL else 0)
        c.restore("sequencer-0")
        c.start("sequencer-0", "builder-1", "gateway-0")
        trading(c)
        owner.use(0)
        until(lambda: owner.send(later.pop()) == "receipt", "a new receipt", 7, 0.2)
        c.signal(signal.SIGSTOP, "prover-0")  # In place of a proof that takes 30 s.
        to_ledger.is_cut = False
        say(f"the new receipt came {time.monotonic() - began:.1f} s after the power cut")
        receipt = until(lambda: saved_receipt(c, "gateway-0"), "the new receipt's bytes").hex()
        c.blocks(8)
        # Or it could post again later, which is another bug.
        c.kill("builder-0")
        c.signal(signal.SIGCONT, "prover-0")

        def outcome():
            status = veil("receipt", "--cluster", c.dir, receipt)["status"]
            return status in ("final", "late", "broken") and status

        status = until(outcome, "the new receipt's outcome", 60, 1)
        say(status, c.status()["refusing"])
        check(status != "broken", "the batch that was lost settled, and broke a later receipt")
        return "the receipt that was given after the restore settled"


isolate()
main(scenario)
