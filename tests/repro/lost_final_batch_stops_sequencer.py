"""A running sequencer loses the file of a batch that has just become final, and that nobody needs any more. It must go on (I10).

The control loses the file before the batch is final."""

from raw import *


def scenario():
    with fleet(block_time="2s") as c:
        raw, name = Raw(c), c.leader("sequencer")["name"]
        c.quiet()
        until(lambda: c.status()["batches"]["final"], "first batch")
        if not raw.withdraw():
            raise Broken("the withdrawal was refused")
        file = c.home(name) / "data" / "batches" / "batch-1"
        until(file.exists, "batch file")
        if not CONTROL:
            until(lambda: c.ledger("status")["final_batches"] == 2, "final batch")
        time.sleep(0.5)
        file.unlink()
        c.quiet()
        c.blocks(6)
        status = c.running[name].poll()
        check(status is None, f"{name} exited with {status}: {c.log(name).splitlines()[-1][-200:]}")
        return "the sequencer went on"


main(scenario)
