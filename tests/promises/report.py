"""Judges a record, and says how much it held: `python report.py OUT/record.jsonl`."""

import argparse
import csv
import itertools
import sys
from collections import Counter
from pathlib import Path

import checks
import record
import spoils
from record import Event, of_type


def tested_switches(events: list[Event]) -> Counter[str]:
    """Switches whose quote had been trading, and was asked for again after it had to be gone."""
    tested: Counter[str] = Counter()
    for switch in of_type(events, "switch"):
        orders = checks.takes(events, switch["market"])
        asked = any(it["sent"] > switch["at"] + checks.SWITCH_SECONDS for it in orders)
        if asked and checks.fills_at(orders, switch["price"]):
            tested[switch["switch"]] += 1
    return tested


def describe(events: list[Event]) -> None:
    commands = of_type(events, "command")
    killed = sum(it.get("exit_status") == -9 for it in commands)
    for fault in of_type(events, "fault"):
        lasted, healed = fault["end"] - fault["start"], checks.recovered_at(events, fault)
        print(f"{fault['name']}: {lasted:.0f} s, and all ready {healed - fault['end']:.0f} s later")
    pairs = itertools.pairwise(of_type(events, "ledger"))
    undone = sum(
        a["reorgs"] < b["reorgs"] and a["included_batches"] > a["final_batches"] for a, b in pairs
    )
    print(f"{of_type(events, 'ledger')[-1]['reorgs']} reorgs, {undone} with a batch at stake")
    print(f"{len(checks.attempts(events))} requests in {len(commands)} runs, {killed} killed:")
    print(" ", dict(Counter(it["outcome"] for it in commands)))
    print(f"{len(of_type(events, 'switch'))} switches; tested:", dict(tested_switches(events)))
    print("fills:", dict(Counter(it["wallet"] for it in of_type(events, "fill"))))
    longest = max(checks.waits_for_finality(events).values())
    print(f"{len(of_type(events, 'receipt'))} receipts; the longest wait was {longest:.0f} s")
    for when, trades in ("all", checks.load_trades(events)), ("calm", checks.calm_trades(events)):
        print(f"loads, {when}:", dict(Counter(f"{it['load']} {it['outcome']}" for it in trades)))
    swept = sum(len(it["sweep"]["fills"]) for it in of_type(events, "book") if it["sweep"])
    print(f"{swept} orders rested to the end; {len(of_type(events, 'left'))} exits")
    sizes = [it["bytes"] for it in of_type(events, "searched")]
    print(f"{len(sizes)} files of {sum(sizes) / 1e6:.0f} MB were searched")
    loads = [it["machine_load"] for it in of_type(events, "ledger")]
    print(f"the machine's load average was {min(loads):.0f} to {max(loads):.0f}")


def judge(events: list[Event]) -> int:
    describe(events)
    results = {check.__name__: list(check(events)) for check in checks.CHECKS}
    results["every_spoiled_record_is_noticed"] = list(spoils.unnoticed(events, results))
    for name, breaches in results.items():
        print(f"BROKEN {len(breaches)} times:" if breaches else "kept:", name.replace("_", " "))
        for breach in breaches[:5]:
            print("   ", breach[:1000])
    return int(any(results.values()))


def read_faults(path: Path) -> list[Event]:
    with path.open() as file:
        rows = list(csv.DictReader(file))
    return [
        {
            "type": "fault",
            "name": it["what"],
            "start": int(it["start_ms"]) / 1000,
            "end": int(it["end_ms"]) / 1000,
        }
        for it in rows
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--faults", type=Path, help="a CSV file of start_ms, end_ms and what")
    parser.add_argument("--searches", type=Path, nargs="*", default=[], help="from planted.py")
    options = parser.parse_args()
    events = [it for path in (options.record, *options.searches) for it in record.read(path)]
    return judge(events + (read_faults(options.faults) if options.faults else []))


if __name__ == "__main__":
    sys.exit(main())
