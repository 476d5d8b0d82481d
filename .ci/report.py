"""Sums up the queues of `.ci/run` or `.ci/full`: where the time went, and last what failed.

It fails unless every test and script either ran exactly once or is in the other of the two, so
that no filter can leave one out.

Usage: report.py FILTERSET_OF_THE_OTHER
"""

import json
import re
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple
from xml.etree import ElementTree

RESULTS = Path("target/nextest")
OTHER_CHECKS = (
    *("promises", "demo", "bot", "operators", "old_cpu", "python_client", "trading_page"),
    *("trading_page_in_browser", "browser_wallet", "browser_wallet_in_firefox"),
)


class Timing(NamedTuple):
    test: str
    started: int
    wall: float
    cpu: float


def timings() -> list[Timing]:
    rows = (line.split("\t") for line in (RESULTS / "times.tsv").read_text().splitlines())
    return [
        Timing(f"{program} {name}", int(started), float(wall), float(user) + float(system))
        for wall, user, system, started, program, name in rows
    ]


def print_times(times: list[Timing]) -> None:
    first = min(timing.started for timing in times)
    cpu_by_minute = Counter[int]()
    for timing in times:
        seconds = range(timing.started - first, timing.started - first + int(timing.wall) + 1)
        for second in seconds:
            cpu_by_minute[second // 60] += round(1000 * timing.cpu / len(seconds))
    print("Cores in use, by minute:", *(cpu // 60_000 for _, cpu in sorted(cpu_by_minute.items())))
    print("The last tests to end, with their start, wall time and CPU time in seconds:")
    for timing in sorted(times, key=lambda timing: timing.started + timing.wall)[-10:]:
        print(f"{timing.started - first:6} {timing.wall:5.0f} {timing.cpu:5.0f}  {timing.test}")


def expected_tests() -> set[str]:
    """Asks Cargo and the folder of scripts, and so does not depend on the queue's own lists."""
    build = "cargo test --release --workspace --locked --no-run --message-format json-render-diagnostics"
    tests = {f"veil::scripts {name}" for name in OTHER_CHECKS}
    for line in output_of(*build.split()).splitlines():
        artifact = json.loads(line)
        if artifact.get("executable") and artifact["profile"]["test"]:
            program = artifact["executable"]
            names = tests_in(program) - tests_in(program, "--ignored")
            tests |= {f"{binary_id(artifact)} {name}" for name in names}
    lists = tomllib.loads(Path("tests/repro/open.toml").read_text())
    left_to_long = {*lists["upgrades"], *lists["long"]}
    gate = Path("tests/repro/gate.txt").read_text().split()
    for script in Path("tests/repro").glob("*.py"):
        if script.stem in gate:
            tests.add(f"veil::scripts gate::{script.stem}")
        elif script.stem not in left_to_long and re.search(r"(?m)^ *main\(", script.read_text()):
            tests.add(f"veil::scripts full::{script.stem}")
    return tests


def selected_by(filterset: str) -> set[str]:
    listing = (
        "cargo nextest list --release --workspace --locked --profile all --ignore-default-filter"
    )
    listed = output_of(*listing.split(), "--message-format", "json", "--filterset", filterset)
    return {
        f"{program} {name}"
        for program, suite in json.loads(listed)["rust-suites"].items()
        for name, case in suite["testcases"].items()
        if case["filter-match"]["status"] == "matches"
    }


def tests_in(program: str, *options: str) -> set[str]:
    listed = output_of(program, "--list", "--format", "terse", *options)
    return set(re.findall(r"(?m)^(.+): test$", listed))


def binary_id(artifact: dict[str, Any]) -> str:
    """Nextest's name for a test program."""
    package = tomllib.loads(Path(artifact["manifest_path"]).read_text())["package"]["name"]
    kind, name = artifact["target"]["kind"][0], artifact["target"]["name"]
    return str(
        {"lib": package, "test": f"{package}::{name}"}.get(kind, f"{package}::{kind}/{name}")
    )


def output_of(*command: str) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def main() -> None:
    print_times(timings())
    ran, failed = Counter[str](), []
    for report in RESULTS.glob("*/junit.xml"):
        for case in ElementTree.parse(report).iter("testcase"):
            test = f"{case.get('classname')} {case.get('name')}"
            ran[test] += 1
            if case.find("failure") is not None or case.find("error") is not None:
                failed.append(test)
                said = "".join(case.findtext(part, "") for part in ("system-out", "system-err"))
                print(f"\n-- {test}", *(line[:400] for line in said.splitlines()[-40:]), sep="\n")
    elsewhere = selected_by(sys.argv[1])
    miscounted = sorted(test for test in expected_tests() if ran[test] + (test in elsewhere) != 1)
    for test in miscounted:
        print(f"RAN {ran[test]} TIMES: {test}")
    for test in failed:
        print(f"FAILED: {test}")
    print(f"{len(elsewhere)} more tests are in the other of .ci/run and .ci/full.")
    print(f"{ran.total() - len(failed)} passed, {len(failed)} failed")
    sys.exit(bool(miscounted))


if __name__ == "__main__":
    main()
