"""Checks of matching, quotes and the lists of fills."""

from collections import Counter, defaultdict
from decimal import Decimal

from traffic.facts import (
    NEVER,
    Key,
    Record,
    Verdicts,
    check,
    grouped,
    place,
    price_of,
    sweeps,
    unless,
)


def resting_orders(
    r: Record,
) -> dict[tuple[str, str, str], list[tuple[Key, Decimal, float, float]]]:
    """For each side of each book: an order, its price, and from when until when it surely rested."""
    guarded = {it["phrase"] for it in r.of["feed"] if it.get("guarded")}
    resting = defaultdict(list)
    for key, order in r.last.items():
        if (
            not order["ioc"]
            and key[0] not in guarded
            and "stop" not in r.origin(r.orders[key]).terms
        ):
            until = max(
                [
                    0,
                    *(v["sent"] for v in r.views[key] if v["status"] == "open" and v["current"]),
                    *(f["t"] for f in r.fills_of[key]),
                ]
            )
            resting[order["exchange"], order["market"], order["side"]].append(
                (key, Decimal(order["price"]), r.orders[key].at, until)
            )
    return resting


def near_break(r: Record, at: float) -> bool:
    """Whether orders may be suspended, or waiting off the book."""
    return any(
        it["start"] < at < it["at"] + 1
        for it in r.of["fault"]
        if "sequencer" in str(it["what"]) or it["kind"] in ("halt", "stall")
    )


@check
def the_best_price_fills_first(r: Record) -> Verdicts:
    for it in r.reads("book"):
        bid, ask = it["answer"]["bid"], it["answer"]["ask"]
        yield unless(not (bid and ask) or Decimal(bid) < Decimal(ask), r.call(it), bid, ask)
    for key, order in r.last.items():
        if stop := r.origin(r.orders[key]).terms.get("stop"):
            yield unless(
                abs(Decimal(stop) - 2000) < 400 or not order["fills"],
                key,
                "traded, although its stop is",
                stop,
            )
    resting = resting_orders(r)
    for fill in r.fills.values():
        if not Decimal(fill["fee"]["amount"]) and fill["t"] and fill["order"]:
            price, sign = price_of(fill)[0], 1 if fill["side"] == "sell" else -1
            if order := r.last.get((fill["phrase"], fill["order"])):
                yield unless(
                    abs(price - Decimal(order["price"])) * price_of(fill)[1] < Decimal("0.0001"),
                    fill["order"],
                    "rests at",
                    order["price"],
                    "and filled at",
                    price,
                )
            takers = [
                r.orders.get((it["phrase"], it["order"]))
                for it in r.sides[place(fill["receipt"])]
                if it is not fill
            ]
            if takers and takers[0] and not near_break(r, fill["t"]):
                better = [
                    it
                    for it in resting[fill["exchange"], fill["market"], fill["side"]]
                    if (price - it[1]) * sign > Decimal("0.009")
                    and it[2] < takers[0].sent
                    and it[3] > fill["t"] + 0.3
                ]
                yield unless(
                    not better,
                    takers[0],
                    "filled at",
                    round(price, 2),
                    r.t(fill["t"]),
                    "past",
                    [it[:2] for it in better],
                )


@check
def a_quote_fills_only_as_it_is_set(r: Record) -> Verdicts:
    settings, ends = defaultdict(list), defaultdict(list)
    for it in r.asked["quote"]:
        first = it.calls[0]
        at = first["at"] if first["outcome"] == "done" else NEVER
        results = {row["name"]: row for row in first["answer"].get("results", [])}
        for name in it.terms["cancel"] + [row["name"] for row in it.terms["set"]]:
            ends[first["dev"], name].append((it.sent, at))
        for row in it.terms["set"]:
            if results.get(row["name"], first)["outcome"] in ("done", "unknown"):
                settings[it.phrase, row["market"], row["side"]].append(
                    row
                    | {
                        "dev": first["dev"],
                        "rid": it.rid,
                        "sent": it.sent,
                        "at": at,
                        "size": 0,
                        "count": 0,
                    }
                )
    for (phrase, market, _), found in settings.items():
        for it in found:
            later = [at for sent, at in ends[it["dev"], it["name"]] if sent > it["sent"]]
            later += [
                c["at"]
                for c in r.reads("unquote")
                if c["dev"] == it["dev"]
                and c["sent"] > it["sent"]
                and c["op"]["terms"].get("market", market) == market
            ]
            later += [
                use.at
                for use in sweeps(r)
                if use.phrase == phrase
                and use.sent > it["at"]
                and use.terms.get("market", market) == market
            ]
            it["end"] = min([*later, it["at"] + int(it.get("expires", "60s")[:-1]) + 1.5])
    for fill in sorted(r.fills.values(), key=lambda it: it["t"]):
        if (fill["phrase"], fill["order"]) in r.orders or not fill["t"]:
            continue
        (price, size), at = price_of(fill), place(fill["receipt"])
        takers = [r.orders.get((it["phrase"], it["order"])) for it in r.sides[at] if it is not fill]
        matched = takers[0].sent if takers and takers[0] else 0
        found = [
            it
            for it in settings[fill["phrase"], fill["market"], fill["side"]]
            if abs(Decimal(it["price"]) - price) * size < Decimal("0.0001")
            and it["sent"] < r.seen[at]
        ]
        valid = [it for it in found if matched < it["end"]]
        yield unless(
            valid and not Decimal(fill["fee"]["amount"]),
            at,
            fill["phrase"],
            fill["order"],
            fill["name"],
            "filled at",
            round(price, 2),
            r.t(fill["t"]),
            "for a taker of",
            r.t(matched),
            [(it["dev"], it["rid"], r.t(it["sent"]), r.t(it["end"])) for it in found],
        )
        if len(valid) == 1:
            (it,) = valid
            it["size"], it["count"] = it["size"] + size, it["count"] + 1
            yield unless(
                it["size"] <= Decimal(it["amount"]) and it["count"] <= it.get("fills", 2048),
                at,
                "overfills",
                it,
            )


@check
def every_daemon_has_every_fill_once(r: Record) -> Verdicts:
    heard = grouped(
        [it for it in r.of["news"] if it["news"]["type"] == "fill"], lambda it: it["dev"]
    )
    for it in r.of["fills"]:
        own, wanted = (
            Counter(place(f["receipt"]) for f in it["fills"]),
            Counter(at for phrase, at in r.fills if phrase == it["phrase"]),
        )
        yield unless(
            own == wanted and it["up_to_date"],
            it["dev"],
            "lacks",
            (wanted - own).total(),
            list(wanted - own)[:5],
            "and repeats",
            list(own - wanted)[:5],
            "up to date:",
            it["up_to_date"],
        )
        yield unless(
            [f["sequence"] for f in it["fills"]] == list(range(1, len(it["fills"]) + 1))
            and not any(f["voids"] for f in it["fills"]),
            it["dev"],
            "has a gap or a void",
        )
        numbers = [news["news"]["sequence"] for news in heard[it["dev"]]]
        yield unless(
            numbers == list(range(1, len(numbers) + 1)),
            it["dev"],
            "has a gap or a repeat on its feed",
        )
        told = [news["news"] for news in heard[it["dev"]]] + [
            f
            for read in r.reads("fills")
            if read["dev"] == it["dev"]
            for f in read["answer"]["fills"]
        ]
        for fill in told:
            kept = it["fills"][fill["sequence"] - 1] if fill["sequence"] <= len(it["fills"]) else {}
            # A fill that was found on the ledger has no receipt or batch until `/fills` asks for them.
            # The record has given it the history's receipt since.
            is_bare = fill.get("was_bare") and fill.get("batch") is None
            free = {"type", "was_bare", *(("receipt", "batch") if is_bare else ())}
            differences = {
                k: (v, kept.get(k)) for k, v in fill.items() if k not in free and v != kept.get(k)
            }
            yield unless(
                not differences, it["dev"], "changed its fill", fill["sequence"], differences
            )
        for read in r.reads("fills"):
            if read["dev"] == it["dev"] and read["answer"]["up_to_date"]:
                late = [
                    place(f["receipt"])
                    for f in it["fills"][read["answer"]["last"] :]
                    if r.seen[place(f["receipt"])] < read["sent"]
                ]
                yield unless(
                    not late,
                    r.call(read),
                    "is up to date without",
                    [(at, r.t(r.seen[at])) for at in late[:3]],
                )
    for it in r.of["news"]:
        if it["news"]["type"] == "notice" and any(
            word in it["news"]["message"] for word in ("broke", "false", "differ")
        ):
            yield f"{it['dev']} {r.t(it['at'])} {it['news']}"


@check
def a_taker_finds_what_rests(r: Record) -> Verdicts:
    """An immediate order that ends with no match has left no order within its price on the book."""
    resting = resting_orders(r)
    for key, order in r.last.items():
        it = r.orders[key]
        if (
            order["cause"] == "unmatched"
            and it.terms.keys() >= {"ioc", "price"}
            and not it.terms.keys() & {"fills", "stop"}
            and not near_break(r, it.sent)
        ):
            sign, other = (1, "sell") if order["side"] == "buy" else (-1, "buy")
            left = [
                o[:2]
                for o in resting[order["exchange"], order["market"], other]
                if (Decimal(order["price"]) - o[1]) * sign > 0 and o[2] < it.sent and it.at < o[3]
            ]
            yield unless(
                not left, r.call(it.done), it.terms, "filled", order["filled"], "and left", left
            )


@check
def a_current_list_of_quotes_has_the_latest_settings(r: Record) -> Verdicts:
    for read in r.reads("quotes"):
        own = [
            it.calls[0]
            for it in r.asked["quote"]
            if it.calls[0]["dev"] == read["dev"] and it.sent < read["at"]
        ]
        for row in [
            it
            for it in read["answer"]["quotes"]
            if it["status"] == "open" and read["answer"]["up_to_date"]
        ]:
            prices: list[Decimal | int] = []
            for call in own:
                terms = call["op"]["terms"]
                if changed := [
                    Decimal(it["price"]) for it in terms["set"] if it["name"] == row["name"]
                ] + [0] * (row["name"] in terms["cancel"]):
                    prices = (
                        changed
                        if call["outcome"] == "done" and call["at"] < read["sent"]
                        else prices + changed
                    )
            yield unless(Decimal(row["price"]) in prices, r.call(read), row, "and not", prices)


@check
def every_fill_has_its_receipt(r: Record) -> Verdicts:
    for it in r.of["fills"]:
        yield unless(
            not r.unreceipted[it["dev"]],
            it["dev"],
            "has no receipt for",
            r.unreceipted[it["dev"]],
            "of",
            len(it["fills"]),
            "fills",
        )
