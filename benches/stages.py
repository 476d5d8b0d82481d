#!/usr/bin/env python3
"""Prints where a node's waits and CPU time went between two scrapes of /metrics.

Usage: stages.py BEFORE AFTER        two saved pages; BEFORE may be /dev/null
       stages.py URL SECONDS         scrapes twice
"""
import collections, re, sys, time, urllib.request


def scrape(url):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5).read().decode()


def parse(text):
    figures = collections.Counter()
    for end, stage, count in re.findall(r'veil_stage_seconds_bucket\{le="(.*)",stage="(\w+)"\} (\d+)', text):
        figures["within", stage, float(end)] = int(count)
    for stage, total in re.findall(r'veil_stage_seconds_sum\{stage="(\w+)"\} (\S+)', text):
        figures["sum", stage] = float(total)
    for kind, thread, seconds in re.findall(r'veil_threads_(\w+)_seconds\{thread="(.*)"\} (\S+)', text):
        figures[kind, thread] = float(seconds)
    return figures


def between(before, after):
    return collections.Counter({key: value - before[key] for key, value in after.items()})


def stages(figures):
    """For each stage: the actions, and their mean, p50, p99 and p99.9 in milliseconds."""
    table = {}
    for stage in [key[1] for key in figures if key[0] == "sum"]:
        buckets = sorted((key[2], n) for key, n in figures.items() if key[:2] == ("within", stage))
        if count := buckets[-1][1]:
            quantiles = [next(end * 1e3 for end, n in buckets if n >= share * count) for share in (0.5, 0.99, 0.999)]
            table[stage] = (count, figures["sum", stage] * 1e3 / count, *quantiles)
    return table


def threads(figures):
    """For each name: seconds on a core, and seconds waiting for one."""
    return {key[1]: (ran, figures["queued", key[1]]) for key, ran in figures.items() if key[0] == "running" and ran > 1e-3}


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    if sys.argv[1].startswith("http"):
        pages = [scrape(sys.argv[1]), time.sleep(float(sys.argv[2])) or scrape(sys.argv[1])]
    else:
        pages = [open(path).read() for path in sys.argv[1:]]
    figures = between(*map(parse, pages))
    print(f"{'stage':16}{'actions':>10}{'mean ms':>9}{'p50':>9}{'p99':>9}{'p99.9':>9}")
    for stage, (count, *times) in stages(figures).items():
        print(f"{stage:16}{count:10}" + "".join(f"{ms:9.2f}" for ms in times))
    print(f"{'threads':16}{'running s':>10}{'queued s':>9}")
    for name, (running, queued) in threads(figures).items():
        print(f"{name:16}{running:10.2f}{queued:9.2f}")
