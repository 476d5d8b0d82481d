"""Checks of balances and histories."""

from collections import Counter, defaultdict
from collections.abc import Collection
from decimal import Decimal

from checks import FEE, totals
from traffic.facts import (
    NEVER,
    Record,
    Verdicts,
    added,
    change,
    check,
    funds,
    grouped,
    place,
    row_key,
    side,
    unless,
    when,
)


def compare_statements(r: Record, hows: Collection[str]) -> Verdicts:
    for it in [it for it in r.of["statement"] if it["how"] in hows]:
        truth = r.truth[it["phrase"]]
        for field in "balances", "ledger_balances":
            own, true = totals(it["balance"][field]), totals(truth["balance"][field])
            yield unless(
                own == true,
                it["dev"],
                it["how"],
                field,
                own.items() - true.items(),
                "and not",
                true.items() - own.items(),
            )
        a, b = Counter(map(row_key, it["history"])), Counter(map(row_key, truth["history"]))
        yield unless(
            a == b,
            it["dev"],
            it["how"],
            "has",
            (a - b).total(),
            "more rows",
            list(a - b)[:3],
            "and lacks",
            (b - a).total(),
            list(b - a)[:3],
        )
        yield unless(
            it["how"] == "ledger" or it["balance"]["up_to_date"],
            it["dev"],
            it["how"],
            "is not up to date at the end",
        )
        yield unless(
            not it["balance"]["in_orders"],
            it["dev"],
            it["how"],
            "has no order, and funds in orders:",
            it["balance"]["in_orders"],
        )


@check
def a_viewer_shows_the_same(r: Record) -> Verdicts:
    yield from compare_statements(r, ["viewer"])


@check
def every_folder_shows_the_same(r: Record) -> Verdicts:
    yield from compare_statements(r, ["device", "restored", "ledger"])
    for it in r.reads("balance"):
        if it.get("last"):
            yield unless(
                it["answer"]["balances"] == r.truth[it["phrase"]]["balance"]["balances"],
                "the last balance of",
                r.call(it),
            )


@check
def history_adds_up(r: Record) -> Verdicts:
    fees = {
        "trade": (0, FEE / 2, FEE),
        "move": (FEE,),
        "withdrawal": (FEE,),
        "payment": (5 * FEE, -4 * FEE),
    }
    for phrase, it in r.truth.items():
        rows = grouped(it["history"], lambda row: row["place"])
        held = added(
            row for row in rows["rollup"] if (row["kind"], row["status"]) != ("exit", "queued")
        )
        yield unless(
            held == totals(it["balance"]["balances"]),
            phrase,
            held,
            totals(it["balance"]["balances"]),
        )
        for row in rows["rollup"]:
            yield unless(
                row["kind"] in ("deposit", "exit")
                or Decimal(row["fee"]) in fees.get(row["kind"], ()),
                phrase,
                row_key(row),
            )


@check
def times_agree_and_are_never_late(r: Record) -> Verdicts:
    rows = [
        row | {"dev": it["dev"], "phrase": it["phrase"]}
        for it in r.of["statement"]
        for row in it["history"]
        if row["receipt"]
    ]
    for (_, at), same in grouped(rows, lambda it: (it["phrase"], place(it["receipt"]))).items():
        exact = {it["time"] for it in same if not it["approximate_time"]}
        shown = [
            (it["dev"], it["kind"], r.t(when(it["time"])), it["approximate_time"]) for it in same
        ]
        yield unless(len(exact) < 2, at, shown)
        yield unless(
            all(when(it["time"]) <= r.seen[at] + 1 for it in same),
            at,
            "was seen",
            r.t(r.seen[at]),
            shown,
        )
    for it in r.fills.values():
        order = r.orders.get((it["phrase"], it["order"]))
        yield unless(
            not it["t"]
            or (order.sent if order else 0) - 1 <= it["t"] <= r.seen[place(it["receipt"])] + 0.05,
            place(it["receipt"]),
            "is dated",
            r.t(it["t"]),
            order,
        )


@check
def available_is_the_rest(r: Record) -> Verdicts:
    for it in r.reads("balance"):
        if it["answer"]["up_to_date"]:
            set_aside = "in_offers", "exiting", "withdrawing", "in_orders"
            held, free, *parts = (
                totals(it["answer"][k]) for k in ("balances", "available", *set_aside)
            )
            depositing = any(
                use.phrase == it["phrase"] and use.sent < it["at"] < use.at + 45
                for use in r.asked["deposit"]
            )
            for asset in held.keys() | free.keys():
                rest = held.get(asset, 0) - sum(part.get(asset, 0) for part in (free, *parts))
                yield unless(
                    rest == 0 or (rest > 0 and depositing),
                    r.call(it),
                    asset,
                    "is off by",
                    rest,
                    [str(part.get(asset, 0)) for part in (held, free, *parts)],
                )


@check
def a_current_balance_has_all_that_was_acknowledged(r: Record) -> Verdicts:
    """It is the sum of all that was acknowledged before the read, and of some of what ran beside it."""
    began = {key[1]: it["t"] - 0.1 for key, it in r.fills.items()}
    for phrase, rows in r.rows.items():
        changes = defaultdict(list)
        deposits = {
            funds(f): it
            for it in r.asked["deposit"]
            if it.phrase == phrase
            for f in it.terms["funds"]
        }
        exits = min((it.sent for it in r.asked["exit"] if it.phrase == phrase), default=NEVER)
        for row in [it for it in rows if it["place"] == "rollup"]:
            if row["receipt"]:
                span = (
                    began.get(place(row["receipt"]), when(row["time"]) - 1),
                    r.seen[place(row["receipt"])],
                )
            elif it := deposits.get(side(row, "got")):
                span = it.sent, it.at if it.terms.get("wait") else when(row["time"]) + 40
            else:
                span = exits, NEVER
            for asset, amount in change(row).items():
                if asset != "FEE":
                    changes[asset].append((*span, amount))
        for read in r.reads("balance"):
            if read["phrase"] == phrase and read["answer"]["up_to_date"]:
                for asset, found in changes.items():
                    rest = totals(read["answer"]["balances"]).get(asset, 0) - sum(
                        it[2] for it in found if it[1] < read["sent"]
                    )
                    beside = [
                        it[2] for it in found if it[1] >= read["sent"] and it[0] <= read["at"]
                    ]
                    if len(beside) <= 22:
                        halves = [{Decimal(0)}, {Decimal(0)}]
                        for n, amount in enumerate(beside):
                            halves[n % 2] |= {it + amount for it in halves[n % 2]}
                        before = [
                            (r.t(it[1]), str(it[2]))
                            for it in sorted(found, key=lambda it: it[1])
                            if it[1] < read["sent"]
                        ][-3:]
                        yield unless(
                            any(rest - it in halves[1] for it in halves[0]),
                            r.call(read),
                            asset,
                            "is off by",
                            rest,
                            "beside",
                            list(map(str, beside)),
                            "after",
                            before,
                        )
