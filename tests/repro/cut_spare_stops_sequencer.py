"""The spare file of an unsettled batch is cut short while the only sequencer is down. The main file is whole, so the sequencer must start, and the receipt must settle.

With `main` it is the main file that is cut. In the control the spare is damaged, but keeps its length."""

import re

from fleet import *


def scenario():
    with fleet(sequencer=1, block_time="500ms") as c:
        config = c.home("sequencer-0") / "node.toml"  # Frequent snapshots, as under load.
        config.write_text(
            re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 300", config.read_text())
        )
        c.stop("sequencer-0")
        c.start("sequencer-0")
        c.trading()
        (alice,) = c.funded(alice="500 USDC 10 FEE")
        c.quiet(alice)
        c.signal(signal.SIGSTOP, "prover-0")
        number = c.status()["batches"]["sealed"]
        alice("withdraw", 1, "USDC")
        name = f"batch-{number}" + ("" if "main" in sys.argv else "-spare")
        file = c.home("sequencer-0") / "data" / "batches" / name
        until(lambda: file.exists() and file.stat().st_nlink > 1, "a snapshot that links the file")
        c.stop("sequencer-0")
        with file.open("r+b") as opened:
            opened.seek(64)
            opened.write(bytes(16)) if CONTROL else opened.truncate()
        c.start("sequencer-0")
        c.signal(signal.SIGCONT, "prover-0")
        has_ended = lambda: c.running["sequencer-0"].poll() is not None
        is_final = lambda: c.ledger("status")["final_batches"] > number
        until(lambda: has_ended() or is_final(), "settlement", 90)
        last_words = c.log("sequencer-0").strip().splitlines()[-1]
        check(not has_ended(), f"one file of the batch is whole, but it stopped: {last_words}")
        return "the batch settled"


main(scenario)
