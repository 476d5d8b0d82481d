"""The only builder's disk becomes slow under a light load, so that its batches are small. Trades that get receipts
ten blocks or more after that must be in time.

In the control the disk stays quick. Needs strace, which delays the builder's reads.
"""

from lib import *

CONTROL = sys.argv[1:] == ["control"]
READ_MS, SLOW_S = os.environ.get("READ_MS", "60"), 95


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0, "--builders", 1) as c:
        out = c.scratch / "load"
        flags = "--rate", 60, "--traders", 100, "--seconds", 55
        load = subprocess.Popen(
            [*map(str, (VEIL, "--json", "load", "--cluster", c.dir, "--out", out, *flags))],
            env=ENV,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        c.children.append(load)
        until((out / "started").exists, "first trade", 90)
        time.sleep(5)

        slowed_at = time.time()
        if not CONTROL:
            (builder,), delay = c.nodes("builder"), f"inject=pread64:delay_exit={READ_MS}ms"
            line = "strace", "-f", "-o", "/dev/null", "-e", "trace=pread64", "-e", delay
            disk = subprocess.Popen([*line, "-p", str(builder["pid"])], stderr=subprocess.DEVNULL)
            c.children.append(disk)
            within(SLOW_S, lambda: load.poll() is not None)
            if disk.poll() is not None:
                raise Broken("strace could not delay the builder")
            disk.terminate()

        load.wait(100)
        zero = int((out / "started").read_text()) / 1000
        rows = map(json.loads, (out / "history.jsonl").read_text().splitlines())
        rows = [it for it in rows if it["receipt"]]
        blocks = lambda it: zero + it["answered_ms"] / 1000 - slowed_at
        wait = lambda it: (it["final_ms"] - it["answered_ms"]) / 1000
        late = [blocks(it) for it in rows if wait(it) > 51 and blocks(it) >= 10]
        longest = max(map(wait, rows))
        check(
            not late,
            f"{len(late)} of {len(rows)} trades took up to {longest:.0f} blocks to be final. They got their receipts "
            f"{min(late, default=0):.0f} to {max(late, default=0):.0f} blocks after the disk had become slow",
        )
        return f"the longest wait was {longest:.0f} blocks"


main(scenario)
