"""Plays one script of this folder, and holds its outcome against `open.toml`.

Usage: run.py NAME [control]    with VEIL set to the program, and VEIL_UNPROVEN if there is one
       run.py --list            prints the name of each case in the queue
       run.py --old-builds      prints the commits that the upgrades start from
"""

import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
PATIENCE_S = 600
LISTS = tomllib.loads((HERE / "open.toml").read_text())
LONG: list[str] = LISTS["long"]
OPEN: dict[str, str] = LISTS["open"]
UPGRADES: dict[str, list[str]] = LISTS["upgrades"]
GATE = (HERE / "gate.txt").read_text().split()
# Each test on real processes can fail by chance, so `.ci/run` plays only so many.
GATE_MAX = 100
# A script with one of these words keeps real proofs. Audits and imports accept no others.
ABOUT_PROOFS = re.compile(r'prover|proof|audit|fixture|VEIL_OLD|"import"|--export')


def cases() -> Iterator[str]:
    texts = {path.stem: path.read_text() for path in sorted(HERE.glob("*.py"))}
    names = [name for name, text in texts.items() if re.search(r"^ *main\(", text, re.MULTILINE)]
    if unknown := {*GATE, *LONG, *OPEN, *UPGRADES} - set(names):
        sys.exit(f"gate.txt or open.toml names scripts that do not exist: {sorted(unknown)}")
    if len(GATE) > GATE_MAX:
        sys.exit(f"gate.txt has over {GATE_MAX} scripts; leave some to .ci/full")
    for name in names:
        if name in UPGRADES:
            yield from (f"upgrade::{name}::{commit}" for commit in UPGRADES[name])
            continue
        yield f"{'gate' if name in GATE else 'long' if name in LONG else 'full'}::{name}"
        if re.search(r'\bCONTROL\b|"control"', texts[name]):
            yield f"control::{name}"


def surprise(expected: list[str], status: int, output: str) -> str | None:
    """What is wrong with this outcome, if the script must find `expected` and nothing else."""
    if not expected:
        return "it failed" if status else None
    if status == 0:
        return "it passed, so take it out of open.toml and the known issues"
    problems = re.findall(r"^FAIL: (.*)", output, re.MULTILINE)
    for pattern in expected:
        if not any(re.search(pattern, problem) for problem in problems):
            return f"it failed, but not with {pattern!r}"
    for problem in problems:
        if "(setup)" in problem or not any(re.search(pattern, problem) for pattern in expected):
            return f"it also found {problem!r}"
    return None


def program_for(name: str) -> str:
    """A proof that waits for a core can shut a cluster, so most scripts use the stand-in."""
    real = os.environ["VEIL"]
    if name in UPGRADES or ABOUT_PROOFS.search((HERE / f"{name}.py").read_text()):
        return real
    return os.environ.get("VEIL_UNPROVEN", real)


def play(name: str, arguments: list[str]) -> None:
    script = [sys.executable, "-B", str(HERE / f"{name}.py"), *arguments]
    done = subprocess.run(
        ["timeout", "--foreground", "-k", "60", str(PATIENCE_S), *script],
        env=os.environ | {"VEIL": program_for(name), "VEIL_SOURCE": str(HERE.parents[1])},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    print(done.stdout, end="")
    is_open = name in OPEN and "control" not in arguments
    if wrong := surprise(OPEN[name].split("; ") if is_open else [], done.returncode, done.stdout):
        sys.exit(f"{name}: {wrong}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["--list"]:
            print(*cases(), sep="\n")
        case ["--old-builds"]:
            print(*sorted({commit for commits in UPGRADES.values() for commit in commits}))
        case [name, *arguments]:
            play(name, arguments)
        case _:
            sys.exit(__doc__)
