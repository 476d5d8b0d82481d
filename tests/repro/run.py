"""Runs the scripts of this folder, several at a time, and holds them against `open.toml`.

Usage: run.py VEIL [SCRIPT...]
"""

import os
import re
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
# A script mostly waits for blocks, and now and then needs three cores.
CORES_EACH = 2.5
# One that keeps its prover busy against a deadline needs as many as a fault schedule.
CORES_IF_BUSY = 5
PATIENCE_S = 600
# Otherwise one script's new cluster can take the port of a node that another has stopped.
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
LISTS = tomllib.loads((HERE / "open.toml").read_text())
OPEN: dict[str, str] = LISTS["open"]
BUSY: list[str] = LISTS["busy"]


def scripts() -> list[str]:
    """The slow ones first, so that none is left to run alone."""
    texts = {path.stem: path.read_text() for path in sorted(HERE.glob("*.py"))}
    names = [name for name, text in texts.items() if re.search(r"^ *main\(", text, re.MULTILINE)]
    if unknown := {*OPEN, *BUSY, *LISTS["slow"], *LISTS["needs_old_release"]} - set(names):
        sys.exit(f"open.toml names scripts that do not exist: {sorted(unknown)}")
    if "VEIL_OLD" not in os.environ:
        names = [name for name in names if name not in LISTS["needs_old_release"]]
    return sorted(names, key=lambda name: name not in LISTS["slow"])


def play(name: str, veil: Path) -> tuple[int, str]:
    script = [sys.executable, "-B", str(HERE / f"{name}.py")]
    done = subprocess.run(
        [*OWN_NETWORK, "timeout", "-k", "60", str(PATIENCE_S), *script],
        env=os.environ | {"VEIL": str(veil), "VEIL_SOURCE": str(HERE.parents[1])},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    return done.returncode, done.stdout


def surprise(name: str, status: int, output: str) -> str | None:
    """What is wrong with this outcome, if anything."""
    if name not in OPEN:
        return "it failed" if status else None
    if status == 0:
        return "it passed, so take it out of open.toml and the README's known issues"
    finding = output.rpartition("FAIL: ")[2] if "FAIL: " in output else ""
    if "(setup)" in finding or not re.search(OPEN[name], finding):
        return f"it failed, but not with {OPEN[name]!r}"
    return None


def run() -> None:
    veil, names = Path(sys.argv[1]).resolve(), sys.argv[2:] or scripts()

    def complaint(name: str) -> str | None:
        started = time.monotonic()
        status, output = play(name, veil)
        wrong = surprise(name, status, output)
        verdict = "WRONG" if wrong else "open" if name in OPEN else "ok"
        print(f"{verdict:5} {time.monotonic() - started:4.0f} s  {name}", flush=True)
        return wrong and f"{name}: {wrong}\n{output[-2000:]}"

    def complaints_of(group: list[str], cores_each: float) -> list[str]:
        with ThreadPoolExecutor(max(int(len(os.sched_getaffinity(0)) / cores_each), 1)) as pool:
            return list(filter(None, pool.map(complaint, group)))

    complaints = complaints_of([name for name in names if name in BUSY], CORES_IF_BUSY)
    complaints += complaints_of([name for name in names if name not in BUSY], CORES_EACH)
    if complaints:
        sys.exit("\n".join(complaints))


if __name__ == "__main__":
    run()
