"""The loads that have targets, and the plan of one run."""

import json
import math
from collections.abc import Callable
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Self

PLAN = "plan.json"
# Relative to the cluster's folder, where each load runs.
TRACE = "trace"
WARM_UP_SECONDS = 20
OVERLOAD_SECONDS = 15
CLIENTS, RESTING = 40_000, 1_000_000
TOKENS = 100


@dataclass
class Plan:
    name: str
    rate: int
    traders: int
    seconds: int
    seed: int
    aged: int
    has_proofs: bool
    # Each is a role, whose leader dies, or `site`, and the second at which that happens.
    kills: list[tuple[str, int]]
    # Whether those nodes are only paused.
    pauses: bool = False
    # The idle clients and the resting orders of a crowd.
    clients: int = 0
    resting: int = 0
    exchanges: int = 1
    # The host of each share of the load.
    senders: list[str] = field(default_factory=list)

    @classmethod
    def read(cls, folder: Path) -> Self:
        return cls(**json.loads((folder / PLAN).read_text()))

    def write(self, folder: Path) -> None:
        (folder / PLAN).write_text(json.dumps(asdict(self)))


@dataclass
class Load:
    rate: int
    seconds: int
    flags: Callable[[Plan], str]
    # A bound on each figure of `figures.py` that has one.
    targets: dict[str, float]
    # The seconds that the figures are of.
    window: Callable[[Plan], range] = lambda plan: range(plan.seconds)
    # Each is a victim, and how far through the run it dies.
    kills: tuple[tuple[str, float], ...] = ()
    # The part that one trader has in every trade.
    busy_role: str | None = None
    exchanges: int = 1
    has_sites: bool = False
    can_be_shared: bool = True
    # The flags that pick a share, given its number from 1 and how many there are.
    share: Callable[[int, int], str] = lambda number, count: f"--share {number}/{count}"


def traffic(plan: Plan, through: str, rate: int | None = None, burst: str = "") -> str:
    sizes = f"--rate {rate or plan.rate} --traders {plan.traders} --seconds {plan.seconds}"
    return f"--through {through} {sizes} --seed {plan.seed} {burst}"


def one_exchange(plan: Plan, burst: str = "") -> str:
    return traffic(plan, "exchange --exchange exchange-0", burst=burst)


def after_warming(plan: Plan) -> range:
    return range(WARM_UP_SECONDS, plan.seconds)


def steady(through: str) -> Callable[[Plan], str]:
    """A burst has no busy seconds, so it is all of the run but its start."""

    def flags(plan: Plan) -> str:
        return traffic(plan, through, plan.rate // 3, burst(plan.rate, after_warming(plan)))

    return flags


def burst(rate: int, seconds: range) -> str:
    return f"--burst {rate} --burst-at {seconds.start} --burst-seconds {len(seconds)}"


def in_overload(plan: Plan) -> range:
    return range(WARM_UP_SECONDS, WARM_UP_SECONDS + OVERLOAD_SECONDS)


def overload(plan: Plan) -> str:
    through = "exchange --exchange exchange-0"
    return traffic(plan, through, plan.rate // 3, burst(4 * plan.rate, in_overload(plan)))


def busy(role: str) -> Load:
    targets = {"refused": 0, "p99 ms": 100, "moves a trade": 0.05}
    flags = f"--through exchange --trace {TRACE}"
    return Load(5000, 60, lambda _: flags, targets, busy_role=role, can_be_shared=False)


def crowd(plan: Plan) -> str:
    """Each sender has an equal part of everything."""

    def part(total: int) -> int:
        return math.ceil(total / len(plan.senders))

    book = f"book --changes 13 --markets {TOKENS // len(plan.senders)}"
    clients = f"--connections {part(plan.clients)} --reconnect-at {plan.seconds // 2}"
    its_own = replace(plan, rate=part(plan.rate), traders=part(plan.traders))
    return traffic(its_own, f"{book} --resting {part(plan.resting)} {clients}")


def own_tokens(number: int, count: int) -> str:
    """The busiest markets of a book have no more tokens than there are of them."""
    return f"--first-token {(number - 1) * (TOKENS // count)}"


SETTLING = {"bytes a trade": 195, "final p99 s": 70}
LOADS = {
    "one-exchange": Load(
        5000,
        240,
        one_exchange,
        {
            "refused": 0,
            "p99 ms": 100,
            "ordinary taker p99 ms": 25,
            "moves a trade": 0.05,
            **SETTLING,
        },
    ),
    "busy-taker": busy("taker"),
    "busy-maker": busy("maker"),
    "all-exchanges": Load(
        30_000,
        1200 + WARM_UP_SECONDS,
        steady("exchange"),
        {"carried %": 99.9, "changes a second": 300_000, "p99 ms": 100, **SETTLING},
        after_warming,
        exchanges=4,
    ),
    "failover": Load(
        5000,
        90,
        one_exchange,
        {"refused": 0, "longest pause ms": 500},
        kills=(("sequencer", 1 / 3), ("exchange", 2 / 3)),
    ),
    "overload": Load(
        5000,
        60,
        overload,
        {"carried %": 90, "served p99 ms": 250, "refusal p99 ms": 100},
        in_overload,
    ),
    "three-sites": Load(5000, 120, one_exchange, {"p50 ms": 40, "p99 ms": 100}, has_sites=True),
    "site-loss": Load(
        5000,
        90,
        one_exchange,
        {"refused": 0, "longest pause ms": 2000},
        kills=(("site", 1 / 2),),
        has_sites=True,
    ),
    "many-markets": Load(
        1500,
        60,
        lambda plan: traffic(plan, "book --changes 133 --markets 1500"),
        {"changes a second": 200_000, "change p99 ms": 20},
        can_be_shared=False,
    ),
    "crowd": Load(
        100,
        60,
        crowd,
        {"refused": 0, "reconnected": CLIENTS, "new leaders": 0, "starts apart ms": 1000},
        share=own_tokens,
    ),
    "swaps": Load(
        50_000,
        600 + WARM_UP_SECONDS,
        steady("swaps"),
        {"carried %": 99.9, "p99 ms": 100, **SETTLING},
        after_warming,
    ),
}
