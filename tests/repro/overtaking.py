"""A builder that is cut off with a batch which the sequencers lose."""

from cuttable import Link, re
from fleet import *


def reroute(c, name, role):
    """Gives `name` a link of its own to each node of `role`."""
    config, links = c.home(name) / "node.toml", []

    def relayed(found):
        links.append(Link(found[1]))
        return f"{role}@{links[-1].address}/"

    config.write_text(re.sub(f"{role}@([^/]*)/", relayed, config.read_text()))
    return links


def restore_behind_builder(c, to_sequencers, to_ledger, absent):
    """The links are builder-0's. The builder that is `absent` starts just after the backup."""
    sequencers = c.named("sequencer")
    alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
    c.quiet(alice, bob)
    c.stop(*sequencers)
    for name in sequencers:
        shutil.copytree(c.home(name) / "data", c.scratch / f"backup-{name}")
    c.start(*sequencers, absent)
    c.trading()
    c.kill("builder-1")
    c.trading()

    groups = c.log("builder-0").count("aggregated")
    until(lambda: alice.attempt("withdraw", 10, "USDC").code == 0, "Alice's receipt")
    to_ledger.cut()
    until(lambda: c.log("builder-0").count("aggregated") > groups, "a proof", 120)
    c.cut_power(*sequencers, "gateway-0")
    # Or their memos or the gateway would show them the receipt that they have lost.
    c.erase_evidence("gateway-0")
    for link in to_sequencers:
        link.cut()
    for name in sequencers:
        c.restore(name)
    c.start(*sequencers, "builder-1", "gateway-0")
    c.trading(180)

    until(lambda: bob.attempt("withdraw", 20, "USDC").code == 0, "Bob's receipt")
    c.signal(signal.SIGSTOP, "prover-0")  # In place of a proof that takes 30 s.
    to_ledger.is_cut = CONTROL
    c.blocks(6)
    for link in to_sequencers:
        link.is_cut = CONTROL
    c.blocks(6)
    c.signal(signal.SIGCONT, "prover-0")
    until(lambda: rows(bob)[-1][2] in ("final", "late", "broken"), "Bob's outcome", 120, 1)
    check(rows(bob)[-1][2] != "broken", "the batch that was given up broke a later receipt")
    c.trading()
    return "the receipt that was given after the restore settled"
