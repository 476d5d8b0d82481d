"""When the ledger's blocks are small, trades that could not be posted in time must be refused, and not given receipts that settle late."""

from lib import *

BLOCK_BYTES = 128 << 20 if "control" in sys.argv else 8 << 10


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        out = c.scratch / "load"
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 45))
        load = subprocess.Popen(
            [
                VEIL,
                "--json",
                "load",
                "--cluster",
                c.dir,
                "--out",
                out,
                "--rate",
                "150",
                "--traders",
                "100",
                "--seconds",
                "10",
                "--start-at",
                start,
            ],
            env=ENV,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        c.children.append(load)
        is_idle = lambda it: (
            it["final_batches"] > 0
            and it["final_batches"] == it["included_batches"]
            and not it["inbox_waiting"]
        )
        until(lambda: is_idle(c.ledger("status")), "final funding", 40, 0.5)
        # The limits are in force, on an idle chain, well before the first trade.
        c.ledger("set", "--max-post-bytes", 4096, "--max-block-bytes", BLOCK_BYTES)
        if (out / "started").exists():
            raise Broken("the trades began before the limit was set")
        summary = finish(load, 280).json
        audit = veil("audit", "--cluster", c.dir).json
        print(
            {key: summary.get(key) for key in ("offered", "receipted", "refused", "late")},
            audit["latest_late"],
        )
        check(
            not audit["late_batches"],
            f"{summary.get('receipted')} trades got receipts and {summary.get('refused')} were refused; {summary.get('late')} were late "
            f"({audit['latest_late']}), which burned {audit['bond_burned']} FEE of the bond",
        )
        return "no receipt was late"


main(scenario)
