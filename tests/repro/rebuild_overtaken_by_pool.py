"""The old sequencers' last post still waits in the ledger's pool when they are rebuilt. A receipt from after the rebuild must settle."""

from fleet import *


def scenario():
    with fleet() as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
        c.quiet(alice, bob)
        final = c.status()["batches"]["final"]
        alice("withdraw", 5, "USDC")
        c.ledger(
            "set", "--max-post-bytes", 8192, "--max-block-bytes", 9000
        )  # The post now takes about 15 blocks.
        until(lambda: c.status()["batches"]["proven"] > final, "proof")
        size = lambda: (c.home("ledger-0") / "data/archive/transactions-v1.data").stat().st_size
        before = size()
        until(lambda: size() > before + 4000, "first piece")
        group = c.named("sequencer")
        c.kill(*group), c.wipe(*group)
        if CONTROL:
            c.blocks(25)
        c.start(*group)
        trust_disk(c, group[0])
        until(lambda: "older than" in (c.status()["refusing"] or ""), "refusal")
        command = [lib.VEIL, "cluster", "rebuild", "--dir", c.dir, "--yes"]
        c.children.append(subprocess.Popen(command, env=ENV, stdout=subprocess.DEVNULL))

        def rebuilt():  # Blocks this small take no trade in time, so trades may stay refused.
            status = c.status()
            return (
                status
                if status["accepting"]
                or any(it in status["refusing"] for it in ("posted", "rules those out"))
                else None
            )

        batches = until(rebuilt, "rebuild", 90)["batches"]
        check(batches["final"] > final, f"they went on while a post was in the pool: {batches}")
        c.ledger("set", "--max-post-bytes", 1 << 20, "--max-block-bytes", 1 << 27)
        c.trading()
        bob("withdraw", 20, "USDC")
        within(40, lambda: rows(bob)[0][2] != "receipted", 1)
        say("status:", c.status()["refusing"] or "Taking trades", "alice:", rows(alice))
        check(rows(bob)[0][2] == "final", f"a receipt from after the rebuild is {rows(bob)[0][2]}")
        return "it settled"


main(scenario)
