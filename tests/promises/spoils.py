"""Spoils a record in one way for each check, to show that the check can fail."""

import pickle
from collections.abc import Callable, Iterator

import checks
from record import Event, of_type

Spoil = Callable[[list[Event]], object]


def runs_of(events: list[Event], verb: str, outcome: str) -> list[Event]:
    """Every run of the first command with this verb that had this outcome."""
    return next(
        runs
        for runs in checks.attempts(events).values()
        if runs[0]["request"]["words"][0] == verb and runs[-1]["outcome"] == outcome
    )


def report_as(verb: str, outcome: str, instead: str) -> Spoil:
    return lambda events: [it.update(outcome=instead) for it in runs_of(events, verb, outcome)]


def change(event_type: str, **fields: object) -> Spoil:
    return lambda events: of_type(events, event_type)[0].update(fields)


def shift(event_type: str, seconds: int) -> Spoil:
    return lambda events: [it.update(at=it["at"] + seconds) for it in of_type(events, event_type)]


def resume(before: list[str], after: list[str]) -> Spoil:
    """Adds a power cut, since a record from other machines may have none."""
    looks = {
        "before": {"statuses": before, "filled": "0"},
        "after": {"statuses": after, "filled": "1"},
    }
    return lambda events: events.append({"type": "resumed", **looks})


def take_a_revoked_offer(events: list[Event]) -> None:
    file = runs_of(events, "revoke", "done")[0]["request"]["words"][1]
    for command in of_type(events, "command"):
        if command["request"]["words"] == ["accept", file]:
            command["outcome"] = "done"


def take_an_offer_twice(events: list[Event]) -> None:
    accept = runs_of(events, "accept", "done")[-1]
    events.append(accept | {"request": accept["request"] | {"id": "again"}})


def fill_the_worst_first(events: list[Event]) -> None:
    for book in of_type(events, "book"):
        if book["sweep"]:
            book["sweep"]["fills"].reverse()


def deposit_twice(events: list[Event]) -> None:
    history = next(it for it in events if it["type"] == "restored" and it["wallet"] == "leaver-1")
    history["history"] *= 2


def refuse_every_trade(events: list[Event]) -> None:
    for trade in of_type(events, "load trades")[0]["trades"]:
        trade.update(outcome="refused", reason=None)


def add_a_token(events: list[Event]) -> None:
    extra = {"asset": "T999", "amount": "1", "units": "1"}
    of_type(events, "restored")[0]["balance"]["balances"].append(extra)


SPOILS: list[tuple[Callable[[list[Event]], Iterator[str]], Spoil]] = [
    (checks.every_receipt_is_final_in_time, change("receipt", status="late")),
    (checks.every_receipt_is_final_in_time, shift("ledger", 600)),
    (checks.what_is_done_settles, report_as("accept", "failed", "done")),
    (checks.nothing_refused_or_repeated_settles, report_as("withdraw", "done", "failed")),
    (checks.a_revoked_offer_is_never_taken, take_a_revoked_offer),
    (checks.an_offer_is_taken_once, take_an_offer_twice),
    (checks.the_book_keeps_its_orders_and_cancels, change("book", orders=[])),
    (checks.the_book_keeps_its_orders_and_cancels, fill_the_worst_first),
    (checks.a_power_cut_suspends_orders_and_loses_none, resume(["open"], ["open"])),
    (checks.a_power_cut_suspends_orders_and_loses_none, resume(["suspended"], [])),
    (checks.deposits_count_once_and_exits_pay_all, deposit_twice),
    (checks.deposits_count_once_and_exits_pay_all, change("left", token="T999")),
    (checks.every_refusal_has_a_kind, refuse_every_trade),
    (checks.every_unknown_is_resolved, report_as("offer", "done", "unknown")),
    (
        checks.a_rerun_repeats_its_outcome,
        lambda events: runs_of(events, "accept", "done")[-1]["answer"].update(receipt="00"),
    ),
    (checks.no_quote_outlives_its_switch, shift("switch", -6)),
    (checks.each_feed_holds_every_fill_once, lambda it: it.remove(of_type(it, "fill")[-1])),
    (checks.each_feed_holds_every_fill_once, lambda it: it.append(of_type(it, "fill")[0])),
    (
        checks.times_are_right_to_two_blocks,
        lambda events: of_type(events, "fill")[0]["fill"].update(time="2020-01-01T00:00:00Z"),
    ),
    (checks.restored_balances_add_up, add_a_token),
    (checks.the_audit_is_valid_and_nothing_is_minted, add_a_token),
    (
        checks.the_audit_is_valid_and_nothing_is_minted,
        lambda events: of_type(events, "audit")[0]["report"].update(valid=False),
    ),
    (checks.the_replicas_agree_and_final_stays_final, change("export", hash="00")),
    (checks.the_replicas_agree_and_final_stays_final, change("ledger", final_height=10**9)),
    (checks.nothing_planted_is_readable, change("searched", found=["00"])),
    (checks.the_load_tool_finds_nothing, change("load", exit_status=1)),
    (checks.trading_reopens_by_itself, shift("health", 600)),
    (checks.a_healthy_cluster_takes_trades, refuse_every_trade),
]


def unnoticed(events: list[Event], breaches: dict[str, list[str]]) -> Iterator[str]:
    # A deep copy, at a tenth of the time that `copy` takes.
    pickled = pickle.dumps(events)
    for check, spoil in SPOILS:
        # A check that is broken fails the run anyway, and its record may lack what a spoil changes.
        if breaches[check.__name__]:
            continue
        spoiled = pickle.loads(pickled)
        spoil(spoiled)
        if not list(check(spoiled)):
            yield check.__name__
