"""Sends every kind of request through faults that are chosen at random, and judges the record.

    VEIL=target/release/veil PYTHONPATH=tests/repro python tests/promises/run_traffic.py OUT

It needs root, `nft` and six idle cores, and takes about six minutes. If the folder OUT exists, this
only judges its record again.
"""

import argparse
import json
import os
import sys
from pathlib import Path

import record
from traffic import load, site, verdict
from traffic.harness import isolate


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out")
    parser.add_argument("--seed", type=int, default=1, help="fixes the choices, but not the timing")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--block", type=int, default=3, help="seconds a block")
    parser.add_argument("--builders", type=int, default=2, help="with 0, each sequencer runs one")
    parser.add_argument("--pace", type=float, default=1, help="scales the rate of requests")
    parser.add_argument("--calm", type=float, default=1, help="scales the pauses between faults")
    parser.add_argument("--weights", type=json.loads, default={}, help='as in {"sweep": 5}')
    parser.add_argument("--nodes", default=load.NODES, help="the faults of nodes")
    parser.add_argument("--devices", default=load.DEVICES, help="the faults of devices")
    parser.add_argument("--chores", default=load.CHORES, help="the operator's chores")
    options = parser.parse_args()
    out = Path(options.out).resolve()
    if not out.exists():
        isolate()
        os.sched_setaffinity(0, site.ALL_BUT_PROVERS)
        load.run(out, options)
    return verdict.judge(record.read(out / "record.jsonl"))


if __name__ == "__main__":
    sys.exit(main())
