#!/usr/bin/env python3
"""Prints where a node's waits and CPU time went between two scrapes of /metrics.

Usage: stages.py BEFORE AFTER        two saved pages; BEFORE may be /dev/null
       stages.py URL SECONDS         scrapes twice
"""

import re
import sys
import time
import urllib.request
from pathlib import Path

BUCKET = re.compile(r'veil_stage_seconds_bucket\{le="(.*)",stage="(\w+)"\}')
RUNNING = re.compile(r'veil_threads_running_seconds\{thread="(.*)"\}')


def scrape(url: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return str(opener.open(url, timeout=5).read().decode())


def parse(page: str) -> dict[str, float]:
    samples = (line.rsplit(" ", 1) for line in page.splitlines() if line.startswith("veil_"))
    return {name: float(value) for name, value in samples}


def print_stages(growth: dict[str, float]) -> None:
    stages: dict[str, list[tuple[float, float]]] = {}
    for name, count in growth.items():
        if bucket := BUCKET.fullmatch(name):
            stages.setdefault(bucket[2], []).append((float(bucket[1]), count))
    print(f"{'stage':16}{'actions':>10}{'mean ms':>9}{'p50':>9}{'p99':>9}{'p99.9':>9}")
    for stage, buckets in stages.items():
        if count := max(buckets)[1]:
            times = [growth[f'veil_stage_seconds_sum{{stage="{stage}"}}'] / count]
            for share in (0.5, 0.99, 0.999):
                times.append(min(end for end, within in buckets if within >= share * count))
            print(f"{stage:16}{count:10.0f}" + "".join(f"{it * 1e3:9.2f}" for it in times))


def print_threads(growth: dict[str, float]) -> None:
    print(f"{'threads':16}{'running s':>10}{'queued s':>9}")
    for name, running in growth.items():
        if (thread := RUNNING.fullmatch(name)) and running > 1e-3:
            queued = growth[name.replace("running", "queued", 1)]
            print(f"{thread[1]:16}{running:10.2f}{queued:9.2f}")


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    first, second = sys.argv[1:]
    if first.startswith("http"):
        before = parse(scrape(first))
        time.sleep(float(second))
        after = parse(scrape(first))
    else:
        before, after = parse(Path(first).read_text()), parse(Path(second).read_text())
    growth = {name: value - before.get(name, 0) for name, value in after.items()}
    print_stages(growth)
    print_threads(growth)


if __name__ == "__main__":
    main()
