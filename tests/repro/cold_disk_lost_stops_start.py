"""A ledger replica's cold disk is replaced by an empty one. It must start, and fetch the parts from the others."""

import re

from fleet import *

KEEP = 1 if "keep" in sys.argv[1:] else 0  # Takes 150 s with `keep`.
FLIP = "flip" in sys.argv[1:]  # One bit flips in the first part, and nothing is lost.


def scenario():
    with fleet(ledger=3, sequencer=1, block_time="500ms") as c:
        cold, config = c.scratch / "cold", c.home("ledger-2") / "node.toml"
        cold.mkdir()
        text = config.read_text().replace(
            "dirs = []\nkeep_mib = 4096", f'dirs = ["{cold}"]\nkeep_mib = {KEEP}'
        )
        config.write_text(
            re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 30000", text)
        )
        c.stop("ledger-2"), c.start("ledger-2"), c.ready("ledger-2")
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        c.stop("ledger-2")
        config.write_text(
            text
        )  # The default from here on, so the last snapshot is older than the last `keep_mib`, as it may be by 64 MiB.
        c.start("ledger-2"), c.ready("ledger-2")
        archive = c.home("ledger-2") / "data/archive/transactions-v1.data"
        goal = archive.stat().st_size + KEEP * 1_150_000 + 70_000
        while archive.stat().st_size < goal:
            c.trading(), alice.attempt("withdraw", 1, "USDC"), c.quiet(alice)
            say(archive.stat().st_size, goal)
        time.sleep(3)
        c.stop("ledger-2")
        say(len(list((cold / "ledger-2").glob("*-v1.*"))), "parts were moved")
        if FLIP:
            part = cold / "ledger-2/transactions-v1.data.0"
            data = bytearray(part.read_bytes())
            data[-100] ^= 1
            part.write_bytes(data)
        elif not CONTROL:
            shutil.rmtree(cold / "ledger-2")
        c.start("ledger-2")
        if not within(15, lambda: c.http("ledger-2", "/ready")[0] == 200):
            if FLIP:
                for _ in range(2):
                    c.running["ledger-2"].kill(), c.running["ledger-2"].wait(), c.start("ledger-2")
                    say(
                        "again:",
                        within(8, lambda: c.http("ledger-2", "/ready")[0] == 200),
                        *c.log("ledger-2").splitlines()[-4:],
                    )
            check(
                False,
                f"ledger-2 exited {c.running['ledger-2'].poll()}: {c.log('ledger-2').splitlines()[-1]}",
            )
        return "it started and has every part"


main(scenario)
