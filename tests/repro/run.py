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
PATIENCE_S = 600
LISTS = tomllib.loads((HERE / "open.toml").read_text())
OPEN: dict[str, str] = LISTS["open"]


def scripts() -> list[str]:
    """The slow ones first, so that none is left to run alone."""
    texts = {path.stem: path.read_text() for path in sorted(HERE.glob("*.py"))}
    names = [name for name, text in texts.items() if re.search(r"^ *main\(", text, re.MULTILINE)]
    if unknown := {*OPEN, *LISTS["slow"], *LISTS["needs_old_release"]} - set(names):
        sys.exit(f"open.toml names scripts that do not exist: {sorted(unknown)}")
    if "VEIL_OLD" not in os.environ:
        names = [name for name in names if name not in LISTS["needs_old_release"]]
    return sorted(names, key=lambda name: name not in LISTS["slow"])


def play(name: str, veil: Path) -> tuple[int, str]:
    done = subprocess.run(
        ["timeout", "-k", "60", str(PATIENCE_S), sys.executable, "-B", HERE / f"{name}.py"],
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
    jobs = max(int(len(os.sched_getaffinity(0)) / CORES_EACH), 1)

    def is_as_expected(name: str) -> bool:
        started = time.monotonic()
        status, output = play(name, veil)
        wrong = surprise(name, status, output)
        verdict = "WRONG" if wrong else "open" if name in OPEN else "ok"
        details = f": {wrong}\n{output[-3000:]}" if wrong else ""
        print(f"{verdict:5} {time.monotonic() - started:4.0f} s  {name}{details}", flush=True)
        return not wrong

    with ThreadPoolExecutor(jobs) as pool:
        verdicts = list(pool.map(is_as_expected, names))
    if wrong := [name for name, is_right in zip(names, verdicts, strict=True) if not is_right]:
        sys.exit(f"These scripts did not do as expected: {' '.join(wrong)}")


if __name__ == "__main__":
    run()
