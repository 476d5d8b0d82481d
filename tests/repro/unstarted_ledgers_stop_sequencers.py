"""Two ledger replicas and two sequencers are added at once, so the new sequencers' folders list all three replicas. The sequencers start first, and one of them takes the lead.
Trading must go on, and must outlast the first ledger replica once the others have started. The control starts those first."""

from fleet import *


def scenario():
    with fleet(ledger=1, sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        hosts = c.hosts_file(ledger=2, sequencer=2)
        added = veil("cluster", "add", "--dir", c.dir, "--hosts", hosts)["nodes"]

        def grow(role):
            c.deploy(*(it["name"] for it in added if it["name"].startswith(role)))
            until(lambda: all(it.get("voters") == 3 for it in c.nodes(role)), "three voters")

        if CONTROL:
            grow("ledger")
        grow("sequencer")
        c.stop("sequencer-0")
        c.leader("sequencer")
        c.blocks(3)
        if (sale := alice.attempt("sell", 1, "ETH/USDC", "--price", 2000)).code:
            return check(False, f"a new sequencer leads, and takes no order: {sale.message}")
        if not CONTROL:
            grow("ledger")
        c.blocks(3)
        c.kill("ledger-0")
        c.blocks(8)
        check(within(20, lambda: c.status()["trading"]), "the sequencers miss the new replicas")
        alice("withdraw", 1, "ETH", "--wait")
        return "replicas that had not started held up no sequencer"


main(scenario)
