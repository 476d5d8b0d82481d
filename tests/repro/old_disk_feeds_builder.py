"""A sequencer on a disk from before a rebuild must feed no builder while it waits to rejoin, or a given-up batch breaks later receipts."""

import re

from fleet import *


def scenario():
    with fleet(builder=1, block_time="2s") as c:
        old, other, group = "sequencer-2", "sequencer-1", c.named("sequencer")
        config = c.home(old) / "node.toml"  # Frequent snapshots, as under load.
        config.write_text(
            re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 1000", config.read_text())
        )
        c.stop(old), c.start(old), c.ready(old), c.trading()
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
        c.quiet(alice, bob)
        final = c.status()["batches"]["final"]
        alice("withdraw", 10, "USDC")
        c.kill("builder-0")
        until(lambda: (c.status()["batches"]["sealed"] or 0) > final, "sealed batch")
        c.blocks(4)
        c.back_up(old)
        c.kill(*group), c.wipe(*group), c.start(*group, "builder-0"), c.ready("builder-0")
        trust_disk(c, group[0])
        until(lambda: "older than" in (c.status()["refusing"] or ""), "refusal")
        say("rebuilt:", c.rebuild("--yes").json.get("rebuilt"), c.status()["batches"])
        c.trading()
        bob("withdraw", 20, "USDC")

        # One member comes back on its old disk, while another is away for ten seconds.
        c.stop(old)
        c.wipe(old) if CONTROL else c.restore(old)
        c.signal(signal.SIGSTOP, other)
        c.start(old)
        time.sleep(10)
        c.signal(signal.SIGCONT, other)
        within(80, lambda: rows(bob)[0][2] != "receipted", 1)
        status = c.status()
        say(status["refusing"] or "Taking trades", status["batches"], rows(alice), rows(bob))
        check(rows(bob)[0][2] == "final", f"a receipt from after the rebuild is {rows(bob)[0][2]}")
        return "the receipt from after the rebuild settled"


main(scenario)
