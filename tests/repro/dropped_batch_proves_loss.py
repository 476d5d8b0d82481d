"""An order is cancelled, and a builder that joined after a backup is cut off with a later batch. The sequencer goes back to that backup unnoticed, a device that never heard of the cancel resumes the order, and another batch settles. The builder reaches the ledger and drops its batch, and only then reaches the sequencer. The cancelled order must not trade after that.

In the control nothing is cancelled or goes back, and the order trades."""

from guards_rollback import *
from overtaking import reroute
from taking import take


def scenario():
    with fleet(sequencer=1, builder=2, exchange=1) as c:
        c.stop("builder-0", "builder-1")
        links = [reroute(c, "builder-0", it)[0] for it in ("sequencer", "ledger")]
        # A sequencer that starts forgets a builder that stays silent.
        c.stop("sequencer-0")
        c.start("sequencer-0", "builder-1")
        c.trading(180)
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.quiet(alice, bob)
        owner, unaware = Owner(c), alice.copy("unaware")
        c.back_up("sequencer-0")
        trading(c)
        c.start("builder-0")
        c.ready("builder-0")
        c.kill("builder-1")
        c.trading()
        if not CONTROL:
            alice("cancel", order)

        c.signal(signal.SIGSTOP, "prover-0")
        until(owner.withdraw, "the receipt that will be lost")
        links[1].cut()
        c.signal(signal.SIGCONT, "prover-0")
        until(lambda: "aggregated" in c.log("builder-0"), "a proof", 120)
        links[0].cut()
        witnesses = ["gateway-0", *c.named("exchange")]
        c.cut_power("sequencer-0", *witnesses)
        if not CONTROL:
            c.erase_evidence("gateway-0")
            c.restore("sequencer-0")
        c.start("sequencer-0", "builder-1", *witnesses)
        c.trading(180)
        unaware.resume_orders()
        until(lambda: bob.attempt("withdraw", 20, "USDC").code == 0, "a new receipt")
        c.quiet(bob)

        links[1].is_cut = False
        until(lambda: CONTROL or "starts again" in c.log("builder-0"), "the drop of its batch", 120)
        links[0].is_cut = False
        c.ready("builder-0")
        c.blocks(6)
        c.trading(180)
        filled = take(bob)
        if CONTROL:
            check(filled != "0", "a builder's return ended an order")
            return "the order traded"
        check(filled == "0", f"an order whose cancel was done sold {filled} ETH")
        return "the cancelled order did not trade"


main(scenario)
