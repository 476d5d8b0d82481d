"""What a record says, arranged for the checks."""

import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import datetime
from decimal import Decimal
from typing import Any, TypeVar

from record import Event, receipts_in

T = TypeVar("T")
K = TypeVar("K")
# A phrase, and the id of one of its orders.
Key = tuple[str, str]
Place = tuple[int, ...]
# A check yields None for each case that holds, and a line for each that does not.
Verdicts = Iterator[str | None]

NEVER = float("inf")
ENDED = ("filled", "cancelled", "replaced", "expired", "lost")
LIVE = ("open", "off_book", "suspended")
Check = Callable[["Record"], Verdicts]
CHECKS: list[Check] = []


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def unless(holds: object, *line: object) -> str | None:
    return None if holds else " ".join(map(str, line))


def when(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def funds(it: Event) -> tuple[str, Decimal]:
    return it["asset"], Decimal(it["amount"])


def side(row: Event, way: str) -> Any:
    return row[f"{way}_asset"] and (row[f"{way}_asset"], Decimal(row[f"{way}_amount"]))


def place(receipt: str) -> Place:
    """A receipt's batch and index."""
    return struct.unpack("<QI", bytes.fromhex(receipt[2:26]))


def nullifiers(receipt: str) -> list[str]:
    legs = bytes.fromhex(receipt)[17:-64]
    return [legs[at : at + 32].hex() for at in range(len(legs) % 72, len(legs), 72)]


def grouped(items: Iterable[T], key: Callable[[T], K]) -> defaultdict[K, list[T]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def summed(parts: Iterable[Mapping[str, Decimal]]) -> dict[str, Decimal]:
    found: dict[str, Decimal] = defaultdict(Decimal)
    for part in parts:
        for asset, amount in part.items():
            found[asset] += amount
    return {asset: amount for asset, amount in found.items() if amount}


def change(row: Event) -> dict[str, Decimal]:
    ways = ("gave", -1), ("got", 1)
    parts = [{it[0]: sign * it[1]} for way, sign in ways if (it := side(row, way))]
    return summed(parts if row["kind"] == "deposit" else [*parts, {"FEE": -Decimal(row["fee"])}])


def added(rows: Iterable[Event]) -> dict[str, Decimal]:
    return summed(map(change, rows))


class Request:
    """All calls with one request id."""

    def __init__(self, calls: list[Event]) -> None:
        self.calls, op = calls, calls[0]["op"]
        self.kind, self.rid, self.terms, self.phrase = (
            op["kind"],
            op["rid"],
            op["terms"],
            calls[0]["phrase"],
        )
        self.sent = min(it["sent"] for it in calls)
        self.done: Event = next((it for it in calls if it["outcome"] == "done"), {})
        lasts = [runs[-1]["outcome"] for runs in grouped(calls, lambda it: it["dev"]).values()]
        self.is_void = not self.done and "unknown" not in lasts
        self.answer: Event = self.done.get("answer", {})
        self.at: float = self.done.get("at", NEVER)

    def __str__(self) -> str:
        return f"{self.rid} {self.kind} {self.terms} {[(it['dev'], it['outcome']) for it in self.calls]}"


class Record:
    def __init__(self, events: list[Event]) -> None:
        self.of = grouped(events, lambda it: it["type"])
        self.start, self.calls = events[0]["at"], self.of["call"]
        self.kind = grouped(self.calls, lambda it: it["op"]["kind"])
        named = [it for it in self.calls if "rid" in it["op"] and not it["op"].get("altered")]
        self.requests = [
            Request(it)
            for it in grouped(named, lambda it: (it["phrase"], it["op"]["rid"])).values()
        ]
        self.asked, self.by_rid = (
            grouped(self.requests, lambda it: it.kind),
            {it.rid: it for it in self.requests},
        )
        self.truth = {it["phrase"]: it for it in self.of["statement"] if it["how"] == "ledger"}
        self.rows = {
            it["phrase"]: it["history"] for it in self.of["statement"] if it["how"] == "restored"
        }
        self.first_seen: dict[str, float] = {}
        for event in events:
            for receipt in receipts_in(event):
                self.first_seen.setdefault(receipt, event["at"])
        self.seen: dict[Place, float] = {}
        for receipt, at in self.first_seen.items():
            self.seen.setdefault(place(receipt), at)
        self.views = grouped(self.all_views(), lambda it: (it["phrase"], it["id"]))
        self.orders = {
            (it.phrase, it.answer["id"]): it
            for it in self.asked["order"] + self.asked["replace"]
            if it.done
        }
        self.last = {
            (it["phrase"], it["answer"]["id"]): it["answer"]
            for it in self.reads("one order")
            if it.get("last")
        }
        # The best that any device of a phrase knows of each of its fills.
        self.fills: dict[tuple[str, Place], Event] = {}
        self.unreceipted: Counter[str] = Counter()
        self.name_bare_fills()
        for event in self.of["fills"]:
            for fill in event["fills"]:
                known = self.fills.setdefault(
                    (event["phrase"], place(fill["receipt"])),
                    {"phrase": event["phrase"], "t": None},
                )
                known |= {
                    k: v
                    for k, v in fill.items()
                    if k not in known or (fill["order"] and v is not None)
                }
                known |= {} if fill["approximate_time"] else {"t": when(fill["time"])}
        for (phrase, id), order in self.last.items():
            for fill in order["fills"]:
                self.fills.get((phrase, fill["receipt"] and place(fill["receipt"])), {})[
                    "order"
                ] = id
        self.sides = grouped(self.fills.values(), lambda it: place(it["receipt"]))
        for sides in self.sides.values():
            for fill in sides:
                fill["t"] = fill["t"] or max(it["t"] or 0 for it in sides)
        self.fills_of = grouped(self.fills.values(), lambda it: (it["phrase"], it["order"]))

    def name_bare_fills(self) -> None:
        """Gives a fill that has no receipt the one that the history has for the same amounts."""
        rows = [
            it | {"phrase": phrase}
            for phrase, found in self.rows.items()
            for it in found
            if it["kind"] == "trade"
        ]
        alike = grouped(
            rows, lambda it: (it["phrase"], frozenset((side(it, "gave"), side(it, "got"))))
        )
        for event in self.of["fills"] + self.of["news"] + self.calls:
            for fill in event.get("answer", event).get("fills") or [event.get("news", {})]:
                if "base" in fill and not fill["receipt"]:
                    self.unreceipted[event["dev"]] += event["type"] == "fills"
                    same = alike[
                        event["phrase"], frozenset((funds(fill["base"]), funds(fill["quote"])))
                    ]
                    fill["was_bare"] = True
                    fill["receipt"] = same[0]["receipt"] if same else "ff" * 200

    def reads(self, kind: str) -> list[Event]:
        return [it for it in self.kind[kind] if it["outcome"] == "done"]

    def all_views(self) -> Iterator[Event]:
        for call in self.calls:
            # A repeat gives the first outcome, and not the order as it is now.
            answer = call["answer"] if call["outcome"] == "done" else {}
            for row in [answer] if "filled" in answer else answer.get("orders", []):
                about = {k: call[k] for k in ("phrase", "dev", "sent", "at")} | {
                    "by": call["op"]["kind"],
                    "rid": call["op"].get("rid"),
                }
                yield (
                    row | about | {"current": answer.get("up_to_date", not answer.get("repeated"))}
                )
        for it in self.of["news"]:
            if it["news"]["type"] == "order":
                yield (
                    it["news"]
                    | {k: it[k] for k in ("phrase", "dev", "at", "feed")}
                    | {"sent": 0, "by": "feed", "rid": None, "current": False}
                )

    def t(self, at: float) -> str:
        return f"@{at - self.start:.2f}"

    def view(self, it: Event) -> str:
        return f"[{it['dev']} {it['by']} {it['rid'] or ''} {self.t(it['sent'] or it['at'])}-{self.t(it['at'])} {it['status']}/{it['cause']} filled {it['filled']}]"

    def call(self, it: Event) -> str:
        error = it["answer"].get("error", {})
        return f"[{it['dev']} {it['via']} {it['op']['kind']} {it['op'].get('rid', '')} {self.t(it['sent'])}-{self.t(it['at'])} {it['outcome']} {error.get('code', '')} {error.get('message', '')[:110]}]"

    def is_calm(self, start: float, end: float) -> bool:
        after = 5 + 3 * self.of["start"][0]["options"]["block"]
        return not any(
            it["start"] <= end and start <= it["at"] + after
            for it in self.of["fault"]
            if it["kind"] != "backup"
        )

    def origin(self, request: Request) -> Request:
        """The order that a chain of replacements began with."""
        while older := self.orders.get((request.phrase, request.terms.get("id"))):
            request = older
        return request

    def ended_by(self, key: Key) -> float:
        return min((it["at"] for it in self.views[key] if it["status"] in ENDED), default=NEVER)

    def outlived(self, key: Key, at: float, why: object) -> Verdicts:
        """Whether an order that was over at `at` traded or was shown as open later."""
        late = [self.t(it["t"]) for it in self.fills_of[key] if it["t"] > at + 0.05]
        yield unless(not late, key, why, self.t(at), "but filled", late)
        shown = [
            it
            for it in self.views[key]
            if it["sent"] > at and it["status"] in LIVE and it["current"]
        ]
        yield unless(not shown, key, why, self.t(at), "but is shown", *map(self.view, shown[:2]))


def trades(rows: Iterable[Event]) -> Counter[tuple[Any, Any]]:
    return Counter(
        (side(it, "gave"), side(it, "got"))
        for it in rows
        if it["place"] == "rollup" and it["kind"] in ("trade", "payment")
    )


def row_key(it: Event) -> tuple[str, ...]:
    return tuple(
        str(it[k])
        for k in [
            "place",
            "kind",
            "gave_asset",
            "gave_amount",
            "got_asset",
            "got_amount",
            "fee",
            "batch",
            "block",
            "status",
            "payee",
            "own_account",
            "invoice",
        ]
    )


def sweeps(r: Record) -> list[Request]:
    return [it for it in r.asked["cancel"] + r.asked["revoke"] if it.terms.get("all")]


def timers(r: Record) -> Iterator[tuple[Event, int, float, float]]:
    """For each setting: its call, the earliest time to fire, and when the next call was sent and one was next done."""
    for calls in grouped(r.kind["timer"], lambda it: it["dev"]).values():
        for n, it in enumerate(calls):
            if after := it["op"]["terms"]["after"]:
                later = calls[n + 1 :]
                yield (
                    it,
                    int(after[:-1]),
                    min((c["sent"] for c in later), default=NEVER),
                    min((c["at"] for c in later if c["outcome"] == "done"), default=NEVER),
                )


def price_of(fill: Event) -> tuple[Decimal, Decimal]:
    amounts = dict([funds(fill["base"]), funds(fill["quote"])])
    value = amounts.pop("USDC")
    (size,) = amounts.values()
    return value / size, size
