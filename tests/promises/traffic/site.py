"""The cluster, on the rig that the scripts of tests/repro share."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from traffic.harness import Rig

CORES = sorted(os.sched_getaffinity(0))
ALL_BUT_PROVERS = CORES[: -2 if len(CORES) > 4 else -1]


class Site(Rig):  # type: ignore[misc]
    """A rig in which wallets can be cut off too."""

    def __init__(self, scratch: Path) -> None:
        super().__init__(scratch, disks=False)
        self.wiring = threading.RLock()
        self.expected: set[int] = set()

    def mark(self, name: str) -> int:
        with self.wiring:
            self.gid[name] = gid = 3000 + len(self.gid)
            self.nft(f"add rule ip t o ct state new meta skgid {gid} ct mark set {gid}\n")
        return gid

    def deploy(self, *names: str) -> None:
        with self.wiring:
            super().deploy(*names)

    def start(self, *names: str) -> None:
        """Provers yield to all other work, so they get cores of their own."""
        for name in names:
            cores = CORES if name.startswith("prover") else ALL_BUT_PROVERS
            with self.wiring:
                self.spawner.submit(os.sched_setaffinity, 0, cores)
                super().start(name)

    def addr(self, name: str) -> Any:
        return name in self.info and super().addr(name)

    def named(self, role: str) -> list[str]:
        return [name for name in list(self.running) if name.startswith(role)]

    def stop(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        self.expected |= {self.running[name].pid for name in names}
        super().stop(*names, how=how)

    @contextmanager
    def severed(self, *cut: Any) -> Iterator[None]:
        with self.wiring:
            key = self.cut(*cut)
        try:
            yield
        finally:
            with self.wiring:
                self.heal(key)
