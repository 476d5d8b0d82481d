"""A load with more idle clients than it may open files must say so before it calls the cluster. The control has room."""

from fleet import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        load = ["load", "--cluster", c.dir, "--out", c.scratch / "load", "--through", "book"]
        sizes = ["--markets", 1, "--traders", 50, "--rate", 5, "--seconds", 1, "--patience", "20s"]
        line = ["prlimit", "--nofile=1024", VEIL, *load, *sizes]
        line += ["--connections", 10 if CONTROL else 2000]
        done = subprocess.run(map(str, line), env=ENV, capture_output=True, text=True, check=False)
        is_right = not done.returncode if CONTROL else "ulimit -Hn" in done.stderr
        check(is_right, f"the load ended with {done.stderr[-200:]}")
        return "the load names its limit"


main(scenario)
