"""What a run measured, from its loads' files."""

import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

from loads import LOADS, Plan

# Of these, more is better.
AT_LEAST = {"carried %", "changes a second", "reconnected"}
# A busy second has three times the usual rate.
BUSY_FACTOR = 2


def percentile(values: list[float], share: float) -> float | None:
    values.sort()
    return values[math.ceil(share * len(values)) - 1] if values else None


def figures(plan: Plan, shares: list[Path], merged: Path) -> dict[str, float | None]:
    summary: dict[str, Any] = json.loads((merged / "summary.json").read_text())
    origin_ms, window = int((merged / "started").read_text()), LOADS[plan.name].window(plan)
    served: list[float] = []
    refusals: list[float] = []
    takers: dict[int, list[float]] = {second: [] for second in window}
    offered, answered_within = Counter[int](), 0
    for share in shares:
        delay_ms = int((share / "started").read_text()) - origin_ms
        with (share / "history.jsonl").open() as history:
            for trade in map(json.loads, history):
                second, answered = int(trade["due_ms"] + delay_ms) // 1000, trade["answered_ms"]
                is_served = trade["outcome"] == "receipt"
                answered_within += is_served and int(answered + delay_ms) // 1000 in window
                if second not in window:
                    continue
                offered[second] += 1
                if answered is not None:
                    (served if is_served else refusals).append(answered - trade["due_ms"])
                if is_served and trade.get("asked_ms"):
                    takers[second].append(answered - trade["asked_ms"])
    refused = offered.total() - len(served)
    waits = served + [math.inf] * refused
    ordinary = [it for s in window if offered[s] < BUSY_FACTOR * plan.rate for it in takers[s]]
    book, quoting = summary.get("book"), summary.get("quoting")
    # An overload is measured against the capacity, and any other load against what it offered.
    is_overload = plan.name == "overload"
    carried = (
        answered_within / (plan.rate * len(window)) if is_overload else len(served) / len(waits)
    )
    found = {
        "offered a second": offered.total() / len(window),
        "receipts a second": answered_within / len(window),
        "carried %": 100 * carried,
        "refused": refused,
        "p50 ms": percentile(waits, 0.5),
        "p99 ms": percentile(waits, 0.99),
        "served p99 ms": percentile(served, 0.99),
        "refusal p99 ms": percentile(refusals, 0.99),
        "ordinary taker p50 ms": percentile(ordinary, 0.5),
        "ordinary taker p99 ms": percentile(ordinary, 0.99),
        "longest pause ms": summary["longest_pause_ms"],
        "moves a trade": summary["extra_actions"] / max(summary["receipted"], 1),
        "bytes a trade": summary["posted_bytes_per_trade"],
        "final p99 s": summary["final_s"]["p99"],
    }
    if quoting:
        changes_a_trade = (quoting["signed"] + quoting["repriced"]) / max(summary["receipted"], 1)
        found["changes a second"] = changes_a_trade * len(served) / len(window)
        found["change p99 ms"] = quoting["requote_ms"]["p99"]
    if book:
        found["changes a second"] = (book["requotes"] + book["cancels"]) / plan.seconds
        found["change p99 ms"] = max(book[it]["p99"] or 0 for it in ("requote_ms", "cancel_ms"))
        found["reconnected"] = book["reconnected"]
        found["reconnect p99 ms"] = book["reconnect_ms"]["p99"]
    if len(shares) > 1:
        starts = [int((share / "started").read_text()) for share in shares]
        found["starts apart ms"] = max(starts) - origin_ms
    return found
