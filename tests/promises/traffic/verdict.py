"""Holds a record against every check."""

from collections import Counter

from record import Event
from traffic import defects
from traffic.facts import CHECKS, Record

PROBLEMS_SHOWN = 5


def judge(events: list[Event]) -> int:
    record = Record(events)
    for kind, calls in sorted(record.kind.items()):
        print(f"{kind}:", dict(Counter(it["outcome"] for it in calls)))
    print("faults:", dict(Counter(it["kind"] for it in record.of["fault"])))
    # Importing the defects has registered each module's checks.
    is_broken = [report(check.__name__, list(check(record))) for check in CHECKS]
    missed = [*defects.unnoticed(record)]
    caught = [None] * (len(defects.DEFECTS) - len(missed))
    return int(report("every_defect_is_noticed", [*missed, *caught]) or any(is_broken))


def report(name: str, verdicts: list[str | None]) -> bool:
    problems = list(filter(None, verdicts))
    word = "BROKEN" if problems else "held" if verdicts else "unused"
    print(f"{word:7}{name}: {len(problems)} of {len(verdicts)}")
    for problem in problems[:PROBLEMS_SHOWN]:
        print("     -", problem[:700])
    return bool(problems)
