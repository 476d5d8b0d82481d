"""Returns once the cores that this process may use have time to spare for another test.

What a test needs depends on the machine and on its other guests, so no declared figure is enough.
Callers take turns, so that each sees the load of the test that started before it.

Usage: spare_cores.py LOCK_FILE PATIENCE_IN_SECONDS
"""

import fcntl
import os
import sys
import time
from pathlib import Path

# The rest is for the bursts of the clusters that run.
BUSY_SHARE_MAX = 0.6
SAMPLE_SECONDS = 0.5


def ticks() -> tuple[int, int]:
    """Idle and total ticks. Time that the hypervisor gave to others is not idle."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    cores = [list(map(int, words[1:9])) for words in lines if words[0] in names]
    return sum(core[3] + core[4] for core in cores), sum(map(sum, cores))


def busy_share() -> float:
    idle_before, total_before = ticks()
    time.sleep(SAMPLE_SECONDS)
    idle, total = ticks()
    return 1 - (idle - idle_before) / max(total - total_before, 1)


if __name__ == "__main__":
    deadline = time.monotonic() + float(sys.argv[2])
    with open(sys.argv[1], "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        while busy_share() > BUSY_SHARE_MAX:
            if time.monotonic() > deadline:
                print("This test starts on a busy machine.", file=sys.stderr)
                break
