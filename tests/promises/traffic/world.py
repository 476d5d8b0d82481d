"""What the threads of a run share."""

import argparse
import itertools
import os
import shutil
import threading
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any

from record import Event, Recorder
from traffic.site import Site

MARKETS = ("ETH/USDC", "BTC/USDC")
PAID = [f"P{n}" for n in range(1, 8)]
TOKENS = "USDC:6,ETH:8,BTC:8," + ",".join(f"{it}:6" for it in PAID)


if TYPE_CHECKING:
    from traffic.devices import Device


@dataclass(eq=False)
class Phrase:
    name: str
    # How often its devices make each kind of request.
    weights: dict[str, float]
    words: str = ""
    account: str = ""
    devices: list["Device"] = field(default_factory=list)
    # The market and side of each order that may be open.
    orders: dict[str, tuple[str, str]] = field(default_factory=dict)
    # Each request that has an outcome, with its device, its way and that outcome.
    ops: list[tuple[Event, "Device", str, str]] = field(default_factory=list)


class World:
    def __init__(self, c: Site, out: Path, options: argparse.Namespace) -> None:
        self.c, self.options, self.seed = c, options, options.seed
        self.record, self.lock = Recorder(out / "record.jsonl"), threading.Lock()
        self.numbers, self.stopping = itertools.count(1), threading.Event()
        self.public, self.files = c.scratch / "public", c.scratch / "files"
        self.public.mkdir()
        self.files.mkdir()
        self.publish()
        self.phrases: dict[str, Phrase] = {}
        self.offers: list[tuple[str, Phrase]] = []
        self.invoices: list[tuple[str, Phrase]] = []
        self.exchanges: list[str] = []
        self.threads: list[threading.Thread] = []

    def publish(self) -> None:
        shutil.copy(self.c.dir / "cluster.toml", self.public / "new")
        os.replace(self.public / "new", self.public / "cluster.toml")

    def add(self, type: str, **fields: Any) -> Event:
        with self.lock:
            return self.record.add(type, **fields)

    def thread(self, run: Callable[..., object], *args: Any) -> threading.Thread:
        def guarded() -> None:
            try:
                run(*args)
            except Exception:  # noqa: BLE001 - The record fails the run.
                self.add("harness error", text=traceback.format_exc())
                traceback.print_exc()

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self.threads.append(thread)
        return thread

    def devices(self) -> list["Device"]:
        return [d for p in self.phrases.values() for d in p.devices]
