"""The record of a run: one JSON object on each line, with a `type` and a Unix time `at`."""

import json
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# After a fault has ended, every node must be ready within this time.
RECOVERY_SECONDS = 180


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
