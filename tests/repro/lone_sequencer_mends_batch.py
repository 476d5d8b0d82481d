"""The only sequencer's file of an unsettled batch is damaged, after a snapshot has taken the place of the log. The builder inside it starts again, so it needs that file. The receipt must settle.

In the control nothing is damaged."""

import re

from raw import *


def scenario():
    with fleet(sequencer=1) as c:
        config = c.home("sequencer-0") / "node.toml"  # Frequent snapshots, as under load.
        config.write_text(
            re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 300", config.read_text())
        )
        c.stop("sequencer-0")
        c.start("sequencer-0")
        c.trading()
        raw = Raw(c)
        c.quiet()
        until(lambda: c.status()["batches"]["final"], "first batch")
        c.signal(signal.SIGSTOP, "prover-0")
        number = c.status()["batches"]["sealed"]
        until(raw.withdraw, "a receipt", 60)
        file = c.home("sequencer-0") / "data" / "batches" / f"batch-{number}"
        until(file.exists, "batch file")
        until(lambda: file.stat().st_nlink > 1, "a snapshot that links the file", 120)
        c.blocks(3)
        c.stop("sequencer-0")
        if not CONTROL:
            with file.open("r+b") as opened:
                opened.seek(64)
                opened.write(bytes(16))
        c.start("sequencer-0")
        c.signal(signal.SIGCONT, "prover-0")
        is_final = lambda: c.ledger("status")["final_batches"] > number
        check(within(90, is_final), "the receipt in the damaged batch did not settle")
        return "the batch settled"


main(scenario)
