"""The record of a run: one JSON object on each line, with a `type` and a Unix time `at`."""

import json
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# After a fault has ended, every node must be ready within this time.
RECOVERY_SECONDS = 180

# The causes of a failed payment that a rerun does not cure.
LASTING = [
    "insufficient_funds",
    "insufficient_fee",
    "insufficient_ledger_funds",
    "funds_locked",
    "fee_locked",
    "deposit_pending",
    "note_spent",
    "expired",
    "already_taken",
    "self_trade",
    "too_many_invoices",
    "invalid_file",
    "ledger_refused",
    "frozen",
]


def is_turned_down(run: Event) -> bool:
    """Whether the wallet or a node said no to a run, as opposed to a fault on the way."""
    is_lasting = (
        run["outcome"] == "failed" and run["answer"].get("error", {}).get("code") in LASTING
    )
    return run["outcome"] == "refused" or is_lasting


def is_settled(run: Event) -> bool:
    return run["outcome"] == "done" or is_turned_down(run)


class Recorder:
    def __init__(self, path: Path) -> None:
        self.events: list[Event] = []
        self.file = path.open("w", buffering=1)

    def add(self, event_type: str, /, **fields: Any) -> Event:
        event = {"type": event_type, "at": time.time(), **fields}
        self.events.append(event)
        self.file.write(json.dumps(event) + "\n")
        return event


def read(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def of_type(events: list[Event], event_type: str) -> list[Event]:
    return [event for event in events if event["type"] == event_type]


def receipts_in(value: Any) -> list[str]:
    """Every receipt in an answer, however deep."""
    if isinstance(value, list):
        return [receipt for item in value for receipt in receipts_in(item)]
    if not isinstance(value, dict):
        return []
    found = [value["receipt"]] if value.get("receipt") else []
    found += [*value.get("receipts", []), *value.get("moves", [])]
    return found + receipts_in(list(value.values()))


def first_seen(events: list[Event]) -> dict[str, float]:
    """When a client first held each receipt."""
    seen: dict[str, float] = {}
    for event in events:
        if event["type"] in ("command", "fill", "history"):
            for receipt in receipts_in(event):
                seen.setdefault(receipt, event["at"])
    return seen
