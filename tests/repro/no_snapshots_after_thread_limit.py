"""A replica that once cannot start a thread never takes a snapshot again, and stays ready while its log grows."""

import re

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        node = next(node for node in c.nodes("ledger") if not node["leader"])
        stop(c, node)
        config = c.dir / node["name"] / "node.toml"  # A snapshot every few blocks.
        config.write_text(
            re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 1000", config.read_text())
        )
        start(c, node)
        metric = lambda name: float(
            re.search(rf"^veil_replica_{name} (\S+)", page(node, "metrics")[1], re.MULTILINE)[1]
        )
        until(lambda: metric("snapshot_index"), "first snapshot")

        # For five seconds it is at its limit of tasks, as under `TasksMax` or a container's `pids.max`.
        fault = () if CONTROL else ("-e", "inject=clone,clone3:error=EAGAIN")
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                os.devnull,
                "-p",
                str(named(c, node["name"])["pid"]),
                "-e",
                "trace=clone,clone3",
                *fault,
            ]
        )
        time.sleep(5)
        tracer.terminate()
        tracer.wait()
        time.sleep(2)
        if not named(c, node["name"])["up"]:
            return "the replica stopped, so that its service manager can start it again"
        last = metric("snapshot_index")
        went_on = within(40, lambda: metric("snapshot_index") > last)
        log = (c.dir / node["name"] / "node.log").read_text().splitlines()
        print(
            *[
                line[-150:]
                for at in range(len(log))
                if "panicked" in log[at]
                for line in log[at : at + 2]
            ],
            sep="\n",
        )
        check(
            went_on,
            f"the last snapshot is still at entry {last:.0f} of {metric('applied_index'):.0f}, and /ready is {page(node, 'ready')[0]}",
        )
        return "snapshots went on"


main(scenario)
