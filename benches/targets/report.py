"""Prints a run's figures beside their targets, and what each process used."""

import json
import re
import subprocess
import sys
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from figures import AT_LEAST, figures
from loads import LOADS, SETTLING, Plan
from playing import SAMPLES

STAGES = Path(__file__).resolve().parents[1] / "stages.py"
# The columns of the first line of /proc/stat.
IDLE, IO_WAIT, STEAL = 3, 4, 7
LEADS = re.compile(r'"message":"leading"|"leading":true')


def report(veil: str, outs: list[Path], has_stages: bool) -> bool:
    """Returns whether every load finished, and found every promise kept. A target may be missed."""
    plan, merged = Plan.read(outs[0]), outs[0] / "merged"
    shares = [summary.parent for out in outs for summary in out.glob("load-*/summary.json")]
    if len(shares) != len(plan.senders):
        print(f"Only {len(shares)} of {len(plan.senders)} loads finished. See their logs.")
        return False
    merging = subprocess.run(
        [veil, "load", "--merge", *shares, "--out", merged], stdout=subprocess.PIPE, check=False
    )
    summary, found = (
        json.loads((merged / "summary.json").read_text()),
        figures(plan, shares, merged),
    )
    window = LOADS[plan.name].window(plan)
    origin = int((merged / "started").read_text()) / 1000
    found["new leaders"] = new_leaders(outs, origin + window.start, origin + window.stop)
    if has_stages:
        print_stages(outs)
    print_usage(outs, origin + window.start, origin + window.stop, found["receipts a second"] or 1)
    print(f"\n{plan.name}, seed {plan.seed}, seconds {window.start} to {window.stop}")
    if plan.rate != LOADS[plan.name].rate:
        print(f"The targets are for a rate of {LOADS[plan.name].rate}, and this was {plan.rate}.")
    print_figures(plan, found)
    for title, counts in [
        ("moves", "moves_by_cause"),
        ("refused", "refusal_reasons"),
        ("BROKEN", "broken"),
    ]:
        for cause, count in summary.get(counts, {}).items():
            print(f"{title}: {count} {cause}")
    print(f"{summary['recovered_exactly']} of {summary['traders']} traders' balances were exact.")
    return merging.returncode == 0


def new_leaders(outs: list[Path], start: float, end: float) -> int:
    """How often a sequencer or an exchange's member took the lead."""
    roles = ("sequencer", "exchange")
    logs = [log for out in outs for role in roles for log in out.glob(f"{role}-*.log")]
    lines = [it for log in logs for it in log.read_text().splitlines() if LEADS.search(it)]
    times = [datetime.fromisoformat(json.loads(it)["timestamp"]).timestamp() for it in lines]
    return sum(start <= time <= end for time in times)


def print_figures(plan: Plan, found: dict[str, float | None]) -> None:
    targets = LOADS[plan.name].targets
    print(f"{'':24}{'measured':>12}{'target':>12}")
    for name, value in found.items():
        if value is None:
            continue
        line = f"{name:24}{value:12.{3 if value < 10 and value % 1 else 0}f}"
        if (target := targets.get(name)) is not None:
            is_met = value >= target if name in AT_LEAST else value <= target
            verdict = "met" if is_met else "MISSED"
            if name in SETTLING and not plan.has_proofs:
                verdict = "needs --proofs"
            line += f"{target:12g}  {verdict}"
        print(line)


def print_usage(outs: list[Path], start: float, end: float, receipts_a_second: float) -> None:
    print(f"{'process':16}{'cores':>8}{'µs a trade':>12}{'peak MB':>10}")
    total, machines = 0.0, []
    for out in outs:
        samples = list(map(json.loads, (out / SAMPLES).read_text().splitlines()))
        samples = [sample for sample in samples if start <= sample["at"] <= end]
        seconds, used, peak = (
            samples[-1]["at"] - samples[0]["at"],
            dict[str, float](),
            Counter[str](),
        )
        for before, after in pairwise(samples):
            for name in after.keys() - {"at", "machine"}:
                if after[name]:
                    process, cpu, resident = after[name]
                    is_same = before.get(name) and before[name][0] == process
                    used[name] = used.get(name, 0) + cpu - (before[name][1] if is_same else 0)
                    peak[name] = max(peak[name], resident)
        for name in sorted(used):
            cores = used[name] / seconds
            print(
                f"{name:16}{cores:8.2f}{cores / receipts_a_second * 1e6:12.0f}{peak[name] / 1e6:10.0f}"
            )
            total += cores
        cores_in = [
            (b - a) / seconds
            for a, b in zip(samples[0]["machine"], samples[-1]["machine"], strict=True)
        ]
        idle, stolen = cores_in[IDLE] + cores_in[IO_WAIT], cores_in[STEAL]
        machines.append(
            f"The machine of {out.name} had {idle:.1f} cores idle, and its host took {stolen:.1f}."
        )
    print(f"{'all':16}{total:8.2f}{total / receipts_a_second * 1e6:12.0f}", *machines, sep="\n")


def print_stages(outs: list[Path]) -> None:
    for after in sorted(page for out in outs for page in out.glob("*.after")):
        if "\nveil_replica_leader 1" in after.read_text() and not after.name.startswith("ledger"):
            print(after.stem, flush=True)
            subprocess.run(
                [sys.executable, STAGES, after.with_suffix(".before"), after], check=True
            )
            print()
