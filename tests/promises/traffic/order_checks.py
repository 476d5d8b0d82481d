"""Checks of each order's life, from its terms to its end."""

from collections import defaultdict
from decimal import Decimal

from checks import FEE
from traffic.facts import (
    ENDED,
    LIVE,
    Record,
    Verdicts,
    check,
    funds,
    grouped,
    place,
    row_key,
    side,
    sweeps,
    timers,
    unless,
)


@check
def orders_keep_their_terms(r: Record) -> Verdicts:
    for key, it in r.orders.items():
        if not (order := r.last.get(key)):
            yield f"{key} cannot be looked up at the end: {it}"
            continue
        t, fills, filled = it.terms, order["fills"], Decimal(order["filled"])
        yield unless(
            order["status"] in ENDED[:-1], key, "is", order["status"], "after the last sweep:", it
        )
        yield unless(
            filled == sum(Decimal(f["base"]["amount"]) for f in fills),
            key,
            "has filled",
            filled,
            "in",
            len(fills),
            "fills",
        )
        yield unless(
            filled <= Decimal(t.get("amount", order["amount"])), key, "has filled", filled, it
        )
        shown = {view["show"] for view in r.views[key] if view["status"] in LIVE}
        yield unless(shown <= {r.origin(it).terms.get("show")}, key, "shows", shown, it)
        yield unless(len(fills) <= t.get("fills", 2048), key, "has", len(fills), "fills:", it)
        yield unless(
            not order["fok"] or filled in (0, Decimal(order["amount"])),
            key,
            "has filled",
            filled,
            it,
        )
        yield unless(
            not order["post_only"] or not Decimal(order["fill_fees"]["amount"]), key, "took:", it
        )
        if it.kind == "order" and t.keys() & {"ioc", "fok", "slippage"} and "stop" not in t:
            yield unless(
                it.answer["status"] in ENDED and Decimal(it.answer["filled"]) == filled,
                key,
                "was",
                it.answer["status"],
                "with",
                it.answer["filled"],
                "and has filled",
                filled,
                it,
            )
            yield unless(
                Decimal(order["fill_fees"]["amount"]) == FEE * len(fills), key, "rested:", it
            )
        # A folder that repeats a market order late says that it cannot know the limit.
        limit = t.get("price", order["limit"])
        for f in fills if limit else ():
            worse = (
                Decimal(f["quote"]["amount"]) - Decimal(f["base"]["amount"]) * Decimal(limit)
            ) * (1 if order["side"] == "buy" else -1)
            yield unless(worse <= Decimal("0.000002"), key, "filled at", f["price"], it)


@check
def every_trade_has_two_known_sides(r: Record) -> Verdicts:
    swaps = {
        place(it.answer["receipt"]) for it in r.asked["accept"] if it.done and it.answer["receipt"]
    }
    quotes = {
        (it["phrase"], row["id"]) for it in r.reads("quote") for row in it["answer"]["results"]
    }
    rows = [
        row | {"phrase": phrase}
        for phrase, found in r.rows.items()
        for row in found
        if row["kind"] == "trade"
    ]
    for at, sides in grouped(rows, lambda it: place(it["receipt"])).items():
        a, b = sides[0], sides[-1]
        is_mirrored = (
            len(sides) == 2
            and a["phrase"] != b["phrase"]
            and (side(a, "gave"), side(a, "got")) == (side(b, "got"), side(b, "gave"))
        )
        yield unless(
            is_mirrored and Decimal(a["fee"]) + Decimal(b["fee"]) == FEE,
            at,
            [row_key(it) for it in sides],
        )
        for row in [] if at in swaps or Decimal(a["fee"]) == FEE / 2 else sides:
            fill = r.fills.get((row["phrase"], at), {})
            key = row["phrase"], fill.get("order")
            yield unless(
                key in r.orders or key in quotes or fill.get("name"),
                at,
                key,
                r.t(fill.get("t", 0)),
                "belongs to no order that was done:",
                row_key(row),
            )
            yield unless(
                fill
                and {funds(fill["base"]), funds(fill["quote"])}
                == {side(row, "gave"), side(row, "got")}
                and Decimal(fill["fee"]["amount"]) == Decimal(row["fee"]),
                at,
                key,
                row_key(row),
                "is told as",
                fill,
            )
    for key, order in r.last.items():
        listed, told = (
            {place(it["receipt"]) for it in order["fills"] if it["receipt"]},
            {place(it["receipt"]) for it in r.fills_of[key]},
        )
        yield unless(listed == told, key, "lists the fills", listed, "and has", told)


@check
def an_ended_order_stays_as_it_was(r: Record) -> Verdicts:
    for key, views in r.views.items():
        if (order := r.last.get(key)) and (ended := [it for it in views if it["status"] in ENDED]):
            first = min(ended, key=lambda it: it["at"])
            yield from r.outlived(key, first["at"], f"ended {r.view(first)}")
            wrong = [it for it in ended if it["filled"] != order["filled"]]
            yield unless(
                not wrong,
                key,
                "has filled",
                order["filled"],
                "but ended as",
                *map(r.view, wrong[:2]),
            )
            causes = {it["status"]: it for it in ended if it["status"] != "lost"}
            yield unless(len(causes) < 2, key, "ended in two ways:", *map(r.view, causes.values()))


@check
def a_current_list_has_every_open_order_and_fill(r: Record) -> Verdicts:
    spans = defaultdict(list)
    for key, it in r.orders.items():
        spans[key[0]].append(
            (
                key[1],
                it.at,
                max(
                    (v["sent"] for v in r.views[key] if v["status"] in LIVE and v["current"]),
                    default=0,
                ),
            )
        )
    for read in r.reads("orders"):
        if read["answer"]["up_to_date"] and not read["op"]["terms"]:
            listed = {it["id"] for it in read["answer"]["orders"]}
            missing = [
                id
                for id, start, end in spans[read["phrase"]]
                if start < read["sent"] and read["at"] < end and id not in listed
            ]
            yield unless(not missing, r.call(read), "lacks", missing)
    for key, order in r.last.items():
        for view in r.views[key]:
            if (
                view["by"] in ("orders", "one order")
                and view["current"]
                and view["status"] != "unknown"
            ):
                known = sum(
                    Decimal(f["base"]["amount"])
                    for f in order["fills"]
                    if f["receipt"] and r.seen[place(f["receipt"])] < view["sent"]
                )
                is_between = known <= Decimal(view["filled"]) <= Decimal(order["filled"])
                yield unless(is_between, key, "had filled", known, r.view(view))


def same_market(a: str, b: str) -> bool:
    return set(a.split("/")) == set(b.split("/"))


@check
def cancels_end_orders(r: Record) -> Verdicts:
    for it in r.asked["cancel"]:
        if it.done and "id" in it.terms:
            yield from r.outlived((it.phrase, it.terms["id"]), it.at, f"was cancelled by {it}")
    for it in sweeps(r):
        for key, order in r.orders.items() if it.done else []:
            if (
                key[0] == it.phrase
                and order.at < it.sent < r.ended_by(key)
                and same_market(
                    it.terms.get("market", order.answer["market"]), order.answer["market"]
                )
            ):
                yield from r.outlived(key, it.at, f"was swept by {it}")


@check
def a_replacement_is_whole_or_nothing(r: Record) -> Verdicts:
    for key, found in grouped(r.asked["replace"], lambda it: (it.phrase, it.terms["id"])).items():
        old, done = r.last.get(key, {}), [it for it in found if it.done]
        yield unless(len(done) < 2, key, "was replaced twice:", *done)
        if old and all(it.is_void for it in found):
            yield unless(old["status"] != "replaced", key, "is replaced, although", *found)
        for it in done if old else []:
            new, left = it.answer, Decimal(old["amount"]) - Decimal(old["filled"])
            yield unless(
                old["status"] == "replaced", key, "is", old["status"], old["cause"], "although", it
            )
            yield from r.outlived(key, it.at, f"was replaced by {it}")
            yield unless(
                Decimal(new["amount"]) == Decimal(it.terms.get("amount", left)),
                key,
                "had",
                left,
                "left, and became",
                new["amount"],
                it,
            )
            yield unless(
                Decimal(new["price"]) == Decimal(it.terms.get("price", old["price"])),
                key,
                "at",
                old["price"],
                "became",
                new["price"],
                it,
            )
            yield unless(
                new["expires_at_height"] in {v["expires_at_height"] for v in r.views[key]},
                key,
                "changed its expiry:",
                it,
            )
            chain = (
                [
                    k
                    for k, other in r.orders.items()
                    if k[0] == it.phrase and r.origin(other) is r.origin(it)
                ]
                if "fills" in r.origin(it).terms
                else []
            )
            yield unless(
                sum(len(r.fills_of[k]) for k in chain) <= r.origin(it).terms.get("fills", 0),
                chain,
                "filled too often:",
                r.origin(it),
            )
            yield unless(
                all(
                    old[k] == new[k]
                    for k in ("side", "market", "post_only", "exchange", "ioc", "fok")
                ),
                key,
                "changed its kind:",
                it,
            )


@check
def expiries_and_timers_end_orders(r: Record) -> Verdicts:
    for key, it in r.orders.items():
        if "expires" in it.terms:
            yield from r.outlived(
                key, it.at + int(it.terms["expires"][:-1]) + 1.5, f"expired ({it})"
            )
    for call, after, next_sent, _ in timers(r):
        if call["outcome"] == "done" and (due := call["at"] + after + 1.5) < next_sent:
            for key, it in r.orders.items():
                if (
                    key[0] == call["phrase"]
                    and it.at < call["sent"] + after
                    and call["sent"] < r.ended_by(key)
                ):
                    yield from r.outlived(key, due, f"was under the timer {r.call(call)}")


@check
def no_order_ends_without_cause(r: Record) -> Verdicts:
    cancels = grouped(r.asked["cancel"], lambda it: (it.phrase, it.terms.get("id")))
    guarded = {it["phrase"] for it in r.of["feed"] if it.get("guarded")}
    for key, order in r.last.items():
        it, end, cause = r.orders[key], r.ended_by(key), order["cause"]
        start = max(
            [
                it.sent,
                *(v["sent"] for v in r.views[key] if v["status"] in LIVE and v["current"]),
                *(f["t"] for f in r.fills_of[key]),
            ]
        )
        if cause == "cancelled":
            is_due = (
                bool(cancels[key])
                or any(
                    use.phrase == key[0] and use.sent < end and start < use.at + 0.05
                    for use in sweeps(r) + r.asked["exit"]
                )
                or any(v["cause"] == "disconnected" for v in r.views[key])
            )
        elif cause == "timer_fired":
            is_due = any(
                call["phrase"] == key[0]
                and call["sent"] + after <= min(end, stopped) + 0.1
                and (start < call["at"] + after + 15 or call["outcome"] != "done")
                for call, after, _, stopped in timers(r)
            )
        elif cause == "expired":
            first = r.origin(it)
            usual = "2s" if order["ioc"] and "stop" not in first.terms else "86400s"
            is_due = first.sent + int(first.terms.get("expires", usual)[:-1]) <= end + 1
        elif cause == "disconnected":
            is_due = key[0] in guarded
        elif cause == "note_spent":
            is_due = any(use.phrase == key[0] and use.sent < end for use in r.asked["exit"])
        elif cause == "filled":
            is_due = Decimal(order["filled"]) >= Decimal(order["amount"]) * Decimal("0.999")
        elif cause == "unmatched":
            is_due = order["ioc"] or order["fok"]
        elif cause == "out_of_fills":
            is_due = it.kind == "replace" or len(order["fills"]) >= it.terms.get("fills", 64)
        else:
            is_due = cause in ("replaced", "would_take", "self_trade", "too_small") or order["ioc"]
        yield unless(is_due, key, "ended as", cause, "between", r.t(start), r.t(end), it)


@check
def a_guard_ends_its_daemons_orders(r: Record) -> Verdicts:
    for feed in [it for it in r.of["feed"] if it.get("guarded")]:
        later = [
            it
            for it in r.of["daemon"] + r.of["feed"]
            if it["dev"] == feed["dev"] and it["at"] > feed["at"]
        ]
        ends = sorted(
            (
                it
                for it in later
                if it["what"] in ("SIGKILL", "SIGTERM", "closed", "paused", "woken")
            ),
            key=lambda it: it["at"],
        )
        if (
            not ends
            or ends[0]["what"] == "woken"
            or (ends[0]["what"] == "paused" and ends[1]["at"] < ends[0]["at"] + 6)
        ):
            continue
        end = ends[0]["at"]
        # An exchange that is away cannot end the orders, so only fills count.
        for key, it in r.orders.items():
            if (
                feed["at"] < it.sent
                and it.at < end
                and {call["dev"] for call in it.calls} == {feed["dev"]}
                and it.calls[0]["via"] == "api"
            ):
                yield next(r.outlived(key, end + 5, f"lost its guard ({ends[0]['what']}, {it})"))
