"""A ledger replica is backed up, and later a sequencer. Then every disk is lost but a builder's. The steps of docs/recovery.md must bring trading back with every final block of an export, and nothing may go on without those unless the operator gives them up. `sequencer-first` takes the backups in the other order, and `give-up` has no export."""

from exports import chain_of
from fleet import *


def export(c, name):
    c.ledger("export", "--out", c.scratch / name)
    return chain_of(c.scratch / name)


def scenario():
    with fleet(ledger=3, builder=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        ledgers, sequencers = c.named("ledger"), c.named("sequencer")
        backups = [ledgers[0], sequencers[0]]
        for name in reversed(backups) if "sequencer-first" in sys.argv else backups:
            c.back_up(name)
            c.trading()
            alice("withdraw", 10, "USDC")
            c.quiet(alice)
        c.ready("builder-0")
        # A node that ran on could see a final block which the export lacks, and would rightly object.
        c.kill(*(name for name in c.running if name not in ledgers))
        before = export(c, "before")
        c.kill(*ledgers)

        # With no sequencer left, only the builder knows what was final.
        c.wipe(*ledgers[1:], *sequencers)
        c.restore(ledgers[0])
        c.start(*c.running)
        trust_disk(c, ledgers[0])
        until(lambda: "lost final blocks" in c.http("builder-0", "/ready")[1], "objection")
        refusal = c.rebuild("--yes")
        check(refusal.code and "veil ledger import" in refusal.message, "the rebuild went ahead")
        check("builder-0" in refusal.message, "the refusal does not name the builder")
        check(not c.status()["accepting"], "trades are taken on a ledger that lost final blocks")

        if "give-up" in sys.argv:
            others = [name for name in c.running if name not in ledgers and "prover" not in name]
            c.kill(*others)
            c.wipe(*others)
            c.start(*others)
        else:
            c.kill(*c.running)
            c.wipe(*ledgers[1:], *sequencers[1:])
            for name in backups:
                c.restore(name)
            config = c.home(ledgers[0]) / "node.toml"
            veil("ledger", "import", "--file", c.scratch / "before", "--config", config)
            c.start(*c.running)
            for name in backups:
                trust_disk(c, name)
        rebuilt = c.rebuild("--yes", timeout=300)
        check(rebuilt.code == 0, f"the rebuild failed: {rebuilt.message}")
        c.trading()

        (bob,) = c.funded(bob="100 USDC 1 FEE")
        bob("withdraw", 10, "USDC")
        c.quiet(bob)
        is_whole = export(c, "after").startswith(before)
        check(is_whole or "give-up" in sys.argv, "final blocks of the export were rewritten")
        check(veil("audit", "--file", c.scratch / "after")["valid"], "the audit fails")
        if is_whole:
            alice("withdraw", 80, "USDC")
            c.settle(alice)
        return "the site trades again"


main(scenario)
