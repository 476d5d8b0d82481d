"""At least one defect for each check, to show that the check can fail."""

import pickle
from collections.abc import Callable, Iterator
from decimal import Decimal

from record import Event
from traffic.balance_checks import (
    a_current_balance_has_all_that_was_acknowledged,
    a_viewer_shows_the_same,
    available_is_the_rest,
    every_folder_shows_the_same,
    history_adds_up,
    times_agree_and_are_never_late,
)
from traffic.book_checks import (
    a_current_list_of_quotes_has_the_latest_settings,
    a_quote_fills_only_as_it_is_set,
    a_taker_finds_what_rests,
    every_daemon_has_every_fill_once,
    every_fill_has_its_receipt,
    the_best_price_fills_first,
)
from traffic.facts import CHECKS, NEVER, Check, Key, Record, Request
from traffic.ledger_checks import (
    a_backup_keeps_earlier_receipts,
    nothing_dies_or_stays_down,
    nothing_planted_is_readable,
    one_receipt_for_a_note_and_a_place,
    receipts_settle_as_promised,
    the_audit_passes_and_nothing_is_minted,
    the_ledger_never_goes_back,
)
from traffic.order_checks import (
    a_current_list_has_every_open_order_and_fill,
    a_guard_ends_its_daemons_orders,
    a_replacement_is_whole_or_nothing,
    an_ended_order_stays_as_it_was,
    cancels_end_orders,
    every_trade_has_two_known_sides,
    expiries_and_timers_end_orders,
    no_order_ends_without_cause,
    orders_keep_their_terms,
)
from traffic.outcome_checks import (
    a_folder_repeats_its_outcome,
    a_refusal_is_not_given_for_what_has_happened,
    a_request_id_finds_its_order,
    another_folder_agrees,
    offers_and_invoices_are_taken_once,
    other_terms_fail,
    outcomes_have_their_status_and_code,
    payments_happen_once_or_never,
    refusals_are_true,
    unknown_outcomes_are_resolved,
)

Plant = Callable[[Record], None]
DEFECTS: list[tuple[Check, Plant]] = []


def caught_by(catcher: Check) -> Callable[[Plant], None]:
    return lambda plant: DEFECTS.append((catcher, plant))


def done(r: Record, kind: str, test: Callable[[Request], object] = lambda it: True) -> Request:
    return next(it for it in r.asked[kind] if it.done and test(it))


def traded(r: Record, test: Callable[[Event], object] = lambda it: True) -> Key:
    return next(key for key, it in r.last.items() if it["fills"] and test(it))


def last_row(r: Record, kind: str) -> Event:
    rows: list[Event] = r.truth["steady"]["history"]
    return [it for it in rows if it["kind"] == kind][-1]


def restamp(r: Record, key: Key, at: float) -> None:
    for fill in r.fills_of[key]:
        fill["t"] = at


@caught_by(receipts_settle_as_promised)
def a_receipt_is_broken(r: Record) -> None:
    r.of["receipt"][0]["found"]["status"] = "broken"


@caught_by(one_receipt_for_a_note_and_a_place)
def a_note_has_two_receipts(r: Record) -> None:
    receipt = next(iter(r.first_seen))
    r.first_seen[receipt[:2] + "ffff" + receipt[6:]] = 0


@caught_by(the_audit_passes_and_nothing_is_minted)
def value_is_minted(r: Record) -> None:
    held = r.truth["steady"]["balance"]["balances"][-1]
    held["amount"] = str(Decimal(held["amount"]) + 1)


@caught_by(the_ledger_never_goes_back)
def a_final_block_is_undone(r: Record) -> None:
    r.of["ledger"][-1]["final_height"] -= 20


@caught_by(nothing_planted_is_readable)
def an_amount_is_in_a_log(r: Record) -> None:
    r.of["searched"][0]["found"] = ["00"]


@caught_by(a_backup_keeps_earlier_receipts)
def a_restore_loses_a_receipt(r: Record) -> None:
    r.of["receipt"][0] |= {"restored": True, "found": {"status": "broken"}}


@caught_by(nothing_dies_or_stays_down)
def a_daemon_panics(r: Record) -> None:
    r.of["daemon"].append({"what": "ended", "asked": False, "status": 101, "at": r.start})


@caught_by(outcomes_have_their_status_and_code)
def done_exits_with_1(r: Record) -> None:
    r.calls[0]["status"] = 1


@caught_by(unknown_outcomes_are_resolved)
def an_outcome_stays_unknown(r: Record) -> None:
    done(r, "withdraw").calls[-1] |= {"outcome": "unknown", "closing": True}


@caught_by(a_folder_repeats_its_outcome)
def a_repeat_has_another_order(r: Record) -> None:
    it = done(r, "order")
    it.calls.append(it.done | {"sent": NEVER, "answer": it.answer | {"id": "other"}})


@caught_by(another_folder_agrees)
def another_folder_is_refused(r: Record) -> None:
    it = done(r, "order")
    it.calls.append(it.done | {"sent": NEVER, "dev": "other", "outcome": "refused"})


@caught_by(a_refusal_is_not_given_for_what_has_happened)
def a_twin_is_refused_after_the_payment(r: Record) -> None:
    it = done(r, "withdraw")
    it.calls.append(it.done | {"at": it.at + 1, "dev": "other", "outcome": "refused"})


@caught_by(other_terms_fail)
def other_terms_are_done(r: Record) -> None:
    next(it for it in r.calls if it["op"].get("altered") and it["outcome"] != "done")["outcome"] = (
        "done"
    )


@caught_by(payments_happen_once_or_never)
def a_withdrawal_is_paid_twice(r: Record) -> None:
    r.truth["steady"]["history"].append(last_row(r, "withdrawal"))


@caught_by(payments_happen_once_or_never)
def a_deposit_is_lost(r: Record) -> None:
    r.truth["steady"]["history"].remove(last_row(r, "deposit"))


@caught_by(offers_and_invoices_are_taken_once)
def a_refused_payment_settles(r: Record) -> None:
    file = done(r, "pay").terms["of"]
    for it in r.asked["pay"]:
        if it.terms["of"] == file:
            it.done, it.is_void = {}, True


@caught_by(every_folder_shows_the_same)
def a_device_lacks_a_row(r: Record) -> None:
    next(it for it in r.of["statement"] if it["how"] == "device")["history"].pop()


@caught_by(a_viewer_shows_the_same)
def a_viewer_lacks_funds(r: Record) -> None:
    next(it for it in r.of["statement"] if it["how"] == "viewer" and it["phrase"] == "steady")[
        "balance"
    ]["balances"].pop()


@caught_by(history_adds_up)
def a_fee_is_too_high(r: Record) -> None:
    last_row(r, "move")["fee"] = "0.0016"


@caught_by(times_agree_and_are_never_late)
def a_row_is_misdated(r: Record) -> None:
    next(it for it in r.rows["steady"] if it["kind"] == "move")["time"] = "2099-01-01T00:00:00Z"


@caught_by(available_is_the_rest)
def too_much_is_available(r: Record) -> None:
    next(it for it in r.reads("balance") if it["answer"]["up_to_date"])["answer"]["available"][-1][
        "amount"
    ] = "1e12"


@caught_by(a_current_balance_has_all_that_was_acknowledged)
def a_balance_is_stale(r: Record) -> None:
    reads = [
        it for it in r.reads("balance") if it["answer"]["up_to_date"] and it["phrase"] == "steady"
    ]
    reads[-1]["answer"] = reads[0]["answer"]


@caught_by(orders_keep_their_terms)
def a_fill_breaks_the_limit(r: Record) -> None:
    r.last[traded(r, lambda it: it["side"] == "buy")]["fills"][0]["quote"]["amount"] = "1e9"


@caught_by(orders_keep_their_terms)
def fill_or_kill_fills_in_part(r: Record) -> None:
    r.last[traded(r, lambda it: it["fok"])]["amount"] = "1000"


@caught_by(every_trade_has_two_known_sides)
def a_refused_order_trades(r: Record) -> None:
    del r.orders[traded(r)]


@caught_by(every_trade_has_two_known_sides)
def a_trade_has_one_side(r: Record) -> None:
    r.rows["steady"].remove(next(it for it in r.rows["steady"] if it["kind"] == "trade"))


@caught_by(an_ended_order_stays_as_it_was)
def an_order_opens_again(r: Record) -> None:
    views = r.views[traded(r)]
    views.append(views[0] | {"status": "open", "current": True, "sent": NEVER})


@caught_by(a_current_list_has_every_open_order_and_fill)
def lists_lack_an_order(r: Record) -> None:
    for it in r.reads("orders"):
        it["answer"]["orders"] = it["answer"]["orders"][1:]


@caught_by(cancels_end_orders)
def a_cancelled_order_fills(r: Record) -> None:
    it = done(r, "cancel", lambda it: r.fills_of[it.phrase, it.terms.get("id", "")])
    restamp(r, (it.phrase, it.terms["id"]), it.at + 1)


@caught_by(a_replacement_is_whole_or_nothing)
def a_refused_replacement_ends_the_order(r: Record) -> None:
    for it in r.asked["replace"]:
        it.done, it.is_void = {}, True


@caught_by(expiries_and_timers_end_orders)
def an_expired_order_fills(r: Record) -> None:
    key = next(key for key, it in r.orders.items() if "expires" in it.terms and r.fills_of[key])
    restamp(r, key, r.orders[key].at + 100)


@caught_by(no_order_ends_without_cause)
def an_order_is_dropped(r: Record) -> None:
    r.last[traded(r, lambda it: not it["ioc"])]["cause"] = "restored"


@caught_by(a_guard_ends_its_daemons_orders)
def guarded_orders_fill_after_a_crash(r: Record) -> None:
    last = r.of["calm"][0]["at"]
    r.of["daemon"] += [{"dev": it["dev"], "what": "SIGKILL", "at": last} for it in r.of["feed"]]
    for key in r.orders:
        restamp(r, key, last + 10)


@caught_by(the_best_price_fills_first)
def a_better_order_is_passed_over(r: Record) -> None:
    for order in r.last.values():
        if order["side"] == "sell" and not order["fills"] and order["price"]:
            order["price"] = "1"


@caught_by(a_quote_fills_only_as_it_is_set)
def a_quote_fills_at_an_old_price(r: Record) -> None:
    for it in r.orders.values():
        it.sent += 100


@caught_by(every_daemon_has_every_fill_once)
def a_fill_is_told_twice(r: Record) -> None:
    r.of["news"].append(next(it for it in r.of["news"] if it["news"]["type"] == "fill"))


@caught_by(every_daemon_has_every_fill_once)
def a_fill_is_missed(r: Record) -> None:
    r.of["fills"][0]["fills"].pop()


@caught_by(refusals_are_true)
def a_rich_wallet_is_called_poor(r: Record) -> None:
    next(
        it
        for it in r.asked["order"]
        if it.phrase == "maker" and [call["outcome"] for call in it.calls] == ["refused"]
    ).calls[0]["answer"]["error"]["code"] = "insufficient_funds"


@caught_by(a_taker_finds_what_rests)
def a_taker_misses_the_book(r: Record) -> None:
    for order in r.last.values():
        if order["ioc"]:
            order["cause"] = "unmatched"


@caught_by(a_current_list_of_quotes_has_the_latest_settings)
def a_quote_has_an_old_price(r: Record) -> None:
    for it in r.reads("quotes"):
        for row in it["answer"]["quotes"]:
            row["price"] = "1"


@caught_by(every_fill_has_its_receipt)
def a_fill_has_no_receipt(r: Record) -> None:
    r.of["fills"][0]["fills"][0]["receipt"] = None
    r.name_bare_fills()


@caught_by(a_request_id_finds_its_order)
def a_request_id_finds_nothing(r: Record) -> None:
    for it in r.reads("orders"):
        it["answer"]["orders"] = []


def unnoticed(record: Record) -> Iterator[str]:
    """Plants each defect in a fresh copy, whose check must then report something new."""
    pickled = pickle.dumps(record)
    for catcher, plant in DEFECTS:
        spoiled = pickle.loads(pickled)
        before = set(catcher(spoiled))
        plant(spoiled)
        if not set(filter(None, catcher(spoiled))) - before:
            yield f"{catcher.__name__} misses that {plant.__name__}"
    yield from (f"{it.__name__} has no defect" for it in set(CHECKS) - dict(DEFECTS).keys())
