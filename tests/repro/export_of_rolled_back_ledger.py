"""The ledger is started on an old copy of its disk, and a timed export runs. It must leave alone a file that has the lost blocks, and also an
older one while the gateway misses them. In the control the ledger keeps its disk, and both files are replaced."""

from fleet import *


def scenario():
    with fleet(sequencer=1) as c:
        early, late = c.scratch / "early.bin", c.scratch / "late.bin"
        c.ledger("export", "--out", early)
        c.back_up("ledger-0", "copy")
        c.trading()
        c.funded(alice="5 ETH 1 FEE")
        blocks = c.ledger("export", "--out", late)["blocks"]

        if not CONTROL:
            c.stop("ledger-0")
            c.restore("ledger-0", "copy")
            c.start("ledger-0")
            c.ready("ledger-0")
            until(lambda: "lost final blocks" in c.http("gateway-0", "/ready")[1], "alarm")
        until(lambda: c.ledger("status")["final_height"] > blocks, "more blocks", 90, 0.5)

        url = c.nodes("ledger")[0]["url"]
        for file, target in (early, ("--cluster", c.dir)), (late, ("--ledger", url)):
            before = file.read_bytes()
            done = veil("ledger", "export", "--out", file, *target, must=False)
            outcome = (not done.code, file.read_bytes() != before)
            check(outcome == (CONTROL, CONTROL), f"{file.name}: (succeeded, replaced) is {outcome}")
        return "it replaced the files only from a sound ledger"


main(scenario)
