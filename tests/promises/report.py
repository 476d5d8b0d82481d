"""Judges a record, and says how much it held: `python report.py OUT/record.jsonl`."""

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
    print(f"{len(of_type(events, 'fault'))} faults; undone:", of_type(events, "reorg"))
    print(f"{len(checks.attempts(events))} requests in {len(commands)} runs, {killed} killed:")
    print(" ", dict(Counter(it["outcome"] for it in commands)))
    print(f"{len(of_type(events, 'switch'))} switches; tested:", dict(tested_switches(events)))
    print("fills:", dict(Counter(it["wallet"] for it in of_type(events, "fill"))))
    longest = max(checks.waits_for_finality(events).values())
    print(f"{len(of_type(events, 'receipt'))} receipts; the longest wait was {longest:.0f} s")
    trades = of_type(events, "load trades")[0]["trades"]
    print("load:", dict(Counter(it["outcome"] for it in trades)))
    loads = [it["machine_load"] for it in of_type(events, "ledger")]
    print(f"the machine's load average was {min(loads):.0f} to {max(loads):.0f}")


def judge(events: list[Event]) -> int:
    describe(events)
    results = {check.__name__: list(check(events)) for check in checks.CHECKS}
    results["every_spoiled_record_is_noticed"] = list(spoils.unnoticed(events))
    for name, breaches in results.items():
        print(f"BROKEN {len(breaches)} times:" if breaches else "kept:", name.replace("_", " "))
        for breach in breaches[:5]:
            print("   ", breach[:1000])
    return int(any(results.values()))


if __name__ == "__main__":
    sys.exit(judge(record.read(Path(sys.argv[1]))))
