"""All sequencers go back to a backup while a builder holds a later batch: no receipt that they give afterwards may be lost."""

from fleet import *


def scenario():
    with fleet(builder=1) as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
        c.quiet(alice, bob)
        sequencers = c.named("sequencer")
        for name in sequencers:
            c.back_up(name)
        c.trading()
        if CONTROL:  # The ledger gets a batch that the backup lacks.
            alice("withdraw", 1, "USDC", "--wait")
            c.quiet(alice)

        alice("withdraw", 10, "USDC")
        c.signal(signal.SIGSTOP, "prover-0")  # In place of a proof that takes 30 s.
        until(
            lambda: (batches := c.status()["batches"])["sealed"] > batches["included"],
            "sealed batch",
        )
        time.sleep(1)
        c.cut_power(*sequencers)
        time.sleep(4)
        c.signal(signal.SIGCONT, "prover-0")
        for name in sequencers:
            c.restore(name)
        c.start(*sequencers)

        def verdict():
            status = c.status()
            return status if status["accepting"] or "older than" in status["refusing"] else None

        status = within(30, verdict, 0.05) or c.status()
        paid = bob.attempt("withdraw", 20, "USDC")
        say(
            "on the backup:",
            status["refusing"] or "Taking trades",
            status["batches"],
            "| Bob's withdrawal is",
            paid["outcome"],
        )

        if within(25, lambda: not c.status()["accepting"]):
            time.sleep(5)
            say("then:", c.status()["refusing"])
            say("rebuilt:", c.rebuild("--yes").json.get("rebuilt"))
        c.quiet(alice, bob)
        say("Alice:", rows(alice), "Bob:", rows(bob))
        check(
            paid.code or rows(bob)[0][2] in ("final", "late"),
            "sequencers on a backup took trades though a builder held a later batch, and the receipt that they gave is broken",
        )
        check(
            rows(alice)[-1][2] in ("final", "late"), "the batch that the builder held was dropped"
        )
        return (
            "the builder's batch settled, and no receipt that was given after the restore was lost"
        )


main(scenario)
