"""Checks that each request has one true outcome."""

from collections import Counter
from decimal import Decimal

from record import Event, is_settled, is_turned_down
from traffic.facts import (
    Record,
    Verdicts,
    check,
    funds,
    grouped,
    place,
    side,
    sweeps,
    timers,
    trades,
    unless,
)

CODES = [
    "invalid_request",
    "invalid_file",
    "invalid_order",
    "wrong_chain",
    "request_id_reused",
    "refused_earlier",
    "unauthorized",
    "forbidden",
    "watch_only",
    "insufficient_funds",
    "insufficient_fee",
    "funds_locked",
    "fee_locked",
    "deposit_pending",
    "insufficient_ledger_funds",
    "note_spent",
    "order_not_found",
    "order_ended",
    "unmatched",
    "would_take",
    "self_trade",
    "market_halted",
    "cancelled",
    "expired",
    "already_taken",
    "too_many_invoices",
    "busy",
    "timeout",
    "operator_unavailable",
    "exchange_unavailable",
    "ledger_unavailable",
    "ledger_refused",
    "operator_dishonest",
    "frozen",
    "upgrade_needed",
    "no_wallet",
    "wrong_passphrase",
    "storage",
    "other",
]


@check
def outcomes_have_their_status_and_code(r: Record) -> Verdicts:
    statuses = {"done": (0, 200), "refused": (1, 409), "failed": (1, 400, 503), "unknown": (3, 504)}
    for it in r.calls:
        if it["status"] == -9 or "lost" in it["answer"]:
            continue
        error = it["answer"].get("error")
        yield unless(
            it["status"] in statuses[it["outcome"]] or ("rid" not in it["op"] and error),
            "status",
            it["status"],
            r.call(it),
            it.get("stderr"),
        )
        yield unless(
            not error or (error["code"] in CODES and error["code"] != "operator_dishonest"),
            r.call(it),
        )


@check
def unknown_outcomes_are_resolved(r: Record) -> Verdicts:
    for it in r.requests:
        for calls in grouped(it.calls, lambda call: call["dev"]).values():
            is_open = calls[-1]["outcome"] == "unknown" and calls[-1].get("closing")
            yield unless(not is_open, it, r.call(calls[-1]))


def substance(call: Event) -> Event:
    keys = [
        "id",
        "receipt",
        "payee",
        "payees",
        "funds",
        "gave",
        "got",
        "give",
        "get",
        "amount",
        "side",
        "results",
    ]
    found = {
        k: call["answer"].get(k) for k in keys + ["receipts"] * (call["op"]["kind"] == "withdraw")
    }
    return found | {
        "results": found["results"] and [(it["name"], it["outcome"]) for it in found["results"]]
    }


def agree(r: Record, first: Event, later: Event) -> str | None:
    if later["outcome"] == "unknown" or (
        later["outcome"] == "failed" and first["outcome"] == "refused"
    ):
        return None
    if later["outcome"] != first["outcome"]:
        return f"{first['op']['terms']} {r.call(first)} and then {r.call(later)}"
    a, b = substance(first), substance(later)
    differences = {
        k: (str(a[k])[:150], str(b[k])[:150]) for k in a if a[k] != b[k] and a[k] and b[k]
    }
    return unless(not differences, r.call(first), "and then", r.call(later), differences)


@check
def a_folder_repeats_its_outcome(r: Record) -> Verdicts:
    for it in r.requests:
        # A command's output file is among its terms.
        for calls in grouped(
            it.calls,
            lambda call: (call["dev"], call["op"]["kind"] in ("offer", "invoice") and call["via"]),
        ).values():
            first = next((call for call in calls if call["outcome"] in ("done", "refused")), {})
            for later in [call for call in calls if first and call["sent"] > first["at"]]:
                yield agree(r, first, later)
                if later["outcome"] == first["outcome"]:
                    yield unless(
                        later["answer"].get("error", later["answer"])["repeated"],
                        "not called a repeat:",
                        r.call(first),
                        r.call(later),
                    )


@check
def another_folder_agrees(r: Record) -> Verdicts:
    for it in r.requests:
        settled = [call for call in it.calls if is_settled(call)]
        first = settled[0] if settled and it.kind in ("order", "replace") else it.done
        for later in settled if first else []:
            if later["dev"] != first["dev"] and (
                later["sent"] > first["at"] or it.kind in ("order", "replace")
            ):
                yield agree(r, first, later)


@check
def a_refusal_is_not_given_for_what_has_happened(r: Record) -> Verdicts:
    """Twins that race may refuse one of the two, but not once the request has taken effect."""
    for it in r.requests:
        for call in it.calls if it.done and it.kind not in ("order", "replace") else []:
            yield unless(
                not is_turned_down(call) or not call["sent"] < it.at < call["at"],
                it.terms,
                r.call(it.done),
                r.call(call),
            )


@check
def other_terms_fail(r: Record) -> Verdicts:
    for it in r.calls:
        if it["op"].get("altered"):
            first = r.by_rid[it["op"]["rid"]]
            yield unless(
                it["outcome"] != "done",
                it["op"]["terms"],
                r.call(it),
                "after",
                first,
                it["answer"].get("amount"),
            )


@check
def payments_happen_once_or_never(r: Record) -> Verdicts:
    for phrase, truth in r.truth.items():
        for kind, name, way in (
            ("withdraw", "withdrawal", "gave"),
            ("deposit", "deposit", "got"),
            ("faucet", "faucet", "got"),
            ("transfer", "transfer", "gave"),
        ):
            rows = [
                it
                for it in truth["history"]
                if it["kind"] == name and not (kind == "transfer" and it["own_account"])
            ]
            settled = Counter(side(it, way) for it in rows)
            # The first funding has whole amounts, which are not unique.
            settled = Counter(
                {
                    it: n
                    for it, n in settled.items()
                    if (it[1] % 1 and (kind, it[0]) != ("faucet", "FEE")) or kind == "withdraw"
                }
            )
            requests = [
                it for it in r.asked[kind] if it.phrase == phrase and not it.rid.startswith("first")
            ]
            for it in requests:
                if it.terms.get("amount") == "all":
                    own = {place(receipt) for receipt in it.answer["receipts"]} if it.done else ()
                    parts = [
                        side(row, way)
                        for row in r.rows[phrase]
                        if row["receipt"] and place(row["receipt"]) in own
                    ]
                    yield unless(
                        not it.done
                        or sum(part[1] for part in parts)
                        == Decimal(it.answer["funds"][0]["amount"]),
                        it,
                        parts,
                    )
                    settled.subtract(parts)
                    continue
                for amount in [
                    f for f in map(funds, it.terms.get("funds", [it.terms])) if f[1] % 1
                ]:
                    count = settled.pop(amount, 0)
                    yield unless(
                        count in ((1,) if it.done else (0,) if it.is_void else (0, 1)),
                        it,
                        "settled",
                        count,
                        "times",
                    )
            if not (kind == "withdraw" and any(it.phrase == phrase for it in r.asked["exit"])):
                strays = [it for it, count in settled.items() if count]
                yield unless(not strays, phrase, "never asked for the", name, strays)


@check
def offers_and_invoices_are_taken_once(r: Record) -> Verdicts:
    settled = {phrase: trades(it["history"]) for phrase, it in r.truth.items()}
    uses = grouped(
        [it for kind in ("accept", "pay", "revoke") for it in r.asked[kind]],
        lambda it: it.terms.get("of"),
    )
    for it in r.asked["offer"] + r.asked["invoice"]:
        swap = (
            (funds(it.terms["give"]), funds(it.terms["get"]))
            if it.kind == "offer"
            else (None, funds(it.terms))
        )
        takers = {phrase: count for phrase in settled if (count := settled[phrase][swap[::-1]])}
        yield unless(
            settled[it.phrase][swap] == sum(takers.values()) <= 1,
            it,
            "settled",
            settled[it.phrase][swap],
            "times, with",
            takers,
        )
        takes = [use for use in uses[it.rid] if use.kind != "revoke"]
        for phrase in settled:
            own = [use for use in takes if use.phrase == phrase]
            if any(use.done for use in own):
                yield unless(phrase in takers, "done, and never settled:", *own)
                first = min(use.at for use in own)
                denied = [
                    call
                    for use in own
                    for call in use.calls
                    if is_turned_down(call) and use.sent > first
                ]
                yield unless(
                    not denied, "refused after the phrase had taken it:", *map(r.call, denied), *own
                )
            elif all(use.is_void for use in own):
                yield unless(phrase not in takers, "refused, and settled:", it, *own)
        revokes = [use for use in uses[it.rid] if use.kind == "revoke"]
        revokes += [
            use
            for use in uses[None]
            if use.phrase == it.phrase and use.sent > it.at and it.kind == "offer"
        ]
        ends: list[tuple[float, object]] = [(use.at, use) for use in revokes if use.done]
        if it.done and it.kind == "offer" and len({call["dev"] for call in it.calls}) == 1:
            ends.append(
                (it.at + {"6s": 6, "30s": 30, "10m": 600}[it.terms["expires"]] + 1, "its expiry")
            )
        for at, why in ends if takers else []:
            earliest = min(
                (use.sent for use in takes if use.phrase in takers and not use.is_void), default=0
            )
            yield unless(earliest < at, it, "was taken from", r.t(earliest), "after", r.t(at), why)


@check
def refusals_are_true(r: Record) -> Verdicts:
    halts = [it for it in r.of["fault"] if it["kind"] == "halt"]
    rich = {it.phrase for it in r.asked["deposit"] if len(it.terms["funds"]) > 10}
    settled = {phrase: trades(it["history"]) for phrase, it in r.truth.items()}
    for it in r.requests:
        call = next(filter(is_turned_down, it.calls), None)
        if (
            not call
            or call is not it.calls[0]
            or len({c["dev"] for c in it.calls if c["sent"] < call["at"]}) > 1
        ):
            continue
        code, key = call["answer"]["error"]["code"], (it.phrase, it.terms.get("id"))
        made = r.by_rid.get(it.terms.get("of"))
        if code in ("insufficient_funds", "insufficient_fee", "funds_locked", "fee_locked"):
            # An exit or a withdrawal of all keeps whole notes while it waits.
            leaving = r.asked["exit"] + [
                use
                for use in r.asked["withdraw"]
                if use.terms["amount"] == "all" and it.sent < use.at
            ]
            is_leaving = any(use.phrase == it.phrase and use.sent < call["at"] for use in leaving)
            is_true = it.phrase not in rich or "P7" in str((made or it).terms) or is_leaving
        elif code == "market_halted":
            is_true = any(
                halt["start"] < call["at"] and call["sent"] < halt["at"] + 0.3 for halt in halts
            )
        elif code in ("order_ended", "order_not_found"):
            is_true = not any(r.outlived(key, call["at"], "")) and code == "order_ended"
        elif code == "cancelled" and it.kind == "order":
            ends = [
                (use.sent, use.at) for use in sweeps(r) + r.asked["exit"] if use.phrase == it.phrase
            ]
            ends += [
                (c["sent"] + after, c["at"] + after + 15)
                for c, after, _, _ in timers(r)
                if c["phrase"] == it.phrase
            ]
            is_true = any(start < call["at"] and it.sent < end + 0.3 for start, end in ends) or any(
                f["dev"] == call["dev"] and f.get("guarded") for f in r.of["feed"]
            )
        elif code == "expired" and made:
            is_true = (
                made.sent + {"10m": 600}.get(made.terms["expires"], int(made.terms["expires"][:-1]))
                < call["at"] + 1.5
            )
        elif code == "already_taken" and it.kind == "pay" and made:
            is_true = settled[made.phrase][None, funds(made.terms)] > 0 or any(
                use.terms.get("of") == made.rid for use in r.asked["revoke"]
            )
        else:
            continue
        yield unless(is_true, it.terms, r.call(call), made or "")


@check
def a_request_id_finds_its_order(r: Record) -> Verdicts:
    for read in r.reads("orders"):
        if it := r.by_rid.get(read["op"]["terms"].get("request_id")):
            found = read["answer"]["orders"]
            if any(call["dev"] == read["dev"] and call["outcome"] == "done" for call in it.calls):
                yield unless(
                    [row["id"] for row in found] == [it.answer["id"]],
                    read["dev"],
                    "finds",
                    len(found),
                    "orders for",
                    it,
                )
            elif it.is_void:
                yield unless(not any(Decimal(row["filled"]) for row in found), it, "has traded")
