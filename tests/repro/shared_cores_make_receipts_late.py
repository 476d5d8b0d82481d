"""Other programs keep a prover's core busy from before its start. Each trade must be refused, or be final in time.

With `control`, nothing else runs there."""

from lib import *

LOOPS = 0 if "control" in sys.argv else 3


def scenario():
    with cluster("2s", "--sequencers", 1, "--exchanges", 0) as c:
        veil("cluster", "stop", "prover-0", "--dir", c.dir)
        # Linux shares a core out by session first, so the loops and the prover have one of their own.
        line = "while :; do :; done & " * LOOPS + 'exec "$@"'
        prover = [VEIL, "node", "--config", c.dir / "prover-0/node.toml"]
        core = str(max(os.sched_getaffinity(0)))
        busy = subprocess.Popen(
            ["timeout", "500", "taskset", "-c", core, "sh", "-c", line, "sh", *prover],
            start_new_session=True,
            stdout=subprocess.DEVNULL,
            stderr=open(c.scratch / "prover.log", "w"),
        )
        try:
            until(lambda: veil("cluster", "status", "--dir", c.dir)["accepting"], "prover")
            load = ("load", "--cluster", c.dir, "--out", c.scratch / "run", "--seed", 3)
            veil(*load, "--rate", 150, "--traders", 200, "--seconds", 20, must=False, timeout=400)
        finally:
            os.killpg(busy.pid, signal.SIGKILL)
        summary = json.loads((c.scratch / "run/summary.json").read_text())
        counts = {key: summary[key] for key in ("offered", "receipted", "final", "late")}
        if not counts["receipted"]:
            raise Broken(f"no trade got a receipt: {counts}")
        check(
            counts["final"] == counts["receipted"] and not counts["late"],
            f"receipts were not final in time: {counts}",
        )
        return f"every receipt was final in time: {counts}"


main(scenario)
