"""Holds a record against each promise. A check yields a line for each breach."""

import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime
from decimal import Decimal

from record import RECOVERY_SECONDS, Event, first_seen, is_settled, of_type

DEADLINE_BLOCKS = 50
SWITCH_SECONDS = 5
REFUSED_SHARE = 0.001
EXIT_STATUS = {"done": 0, "refused": 1, "failed": 1, "unknown": 3}
FEE = Decimal("0.0008")

Funds = tuple[str, Decimal] | None
# Whose funds changed, what left them, and what came.
Change = tuple[str, Funds, Funds]


def funds(asset: str | None, amount: str) -> Funds:
    return (asset, Decimal(amount)) if asset else None


def totals(rows: list[Event]) -> dict[str, Decimal]:
    return {row["asset"]: Decimal(row["amount"]) for row in rows if Decimal(row["amount"])}


def attempts(events: list[Event]) -> dict[str, list[Event]]:
    by_id = defaultdict(list)
    for command in of_type(events, "command"):
        by_id[command["request"]["id"]].append(command)
    return by_id


def done(events: list[Event]) -> list[Event]:
    """The first report of each command that is done."""
    firsts = ([it for it in runs if it["outcome"] == "done"] for runs in attempts(events).values())
    return [runs[0] for runs in firsts if runs]


def reported_changes(events: list[Event]) -> Counter[Change]:
    """What the commands that are done asked for, or reported as their fills."""
    changes: Counter[Change] = Counter()
    offers = {}
    for command in done(events):
        wallet, other, words = (command["request"][key] for key in ("wallet", "other", "words"))
        swaps = []
        match words:
            case ["offer", "--give", give, given, "--get", get, gotten, "--out", file]:
                offers[file] = (funds(gotten, get), funds(given, give))
            case ["accept", file]:
                swaps = [offers[file]]
            case ["buy", *_]:
                for fill in command["answer"]["fills"]:
                    paid, got = (
                        funds(fill[k]["asset"], fill[k]["amount"]) for k in ("quote", "base")
                    )
                    swaps.append((paid, got))
            case ["withdraw", amount, asset]:
                changes[wallet, funds(asset, amount), None] += 1
        for paid, got in swaps:
            changes.update([(wallet, paid, got), (other, got, paid)])
    return changes


def restored_traders(events: list[Event]) -> list[Event]:
    funded = {it["wallet"] for it in of_type(events, "funded")}
    return [it for it in of_type(events, "restored") if it["wallet"] in funded]


def load_trades(events: list[Event]) -> Iterator[Event]:
    for load in of_type(events, "load trades"):
        for it in load["trades"]:
            due = load["started"] + it["due_ms"] / 1000
            yield it | {"load": load["name"], "due": due, "receipt": None}


def settled_changes(events: list[Event]) -> Counter[Change]:
    return Counter(
        (
            wallet["wallet"],
            funds(row["gave_asset"], row["gave_amount"]),
            funds(row["got_asset"], row["got_amount"]),
        )
        for wallet in restored_traders(events)
        for row in wallet["history"]
        if row["place"] == "rollup" and row["kind"] not in ("deposit", "move")
    )


def waits_for_finality(events: list[Event]) -> dict[str, float]:
    """Seconds from when a client held each receipt until the ledger was seen to call it final."""
    final_at: dict[int, float] = {}
    for ledger in of_type(events, "ledger"):
        for batch in range(len(final_at), ledger["final_batches"]):
            final_at[batch] = ledger["at"]
    batches = {it["hex"]: it.get("batch", -1) for it in of_type(events, "receipt")}
    return {
        receipt: final_at.get(batches.get(receipt, -1), float("inf")) - seen
        for receipt, seen in first_seen(events).items()
    }


def every_receipt_is_final_in_time(events: list[Event]) -> Iterator[str]:
    limit = DEADLINE_BLOCKS * of_type(events, "start")[0]["block_seconds"]
    for it in of_type(events, "receipt"):
        if it["status"] != "final" or it["block"] > it["deadline"]:
            yield f"{it | {'hex': it['hex'][:16]}}"
    for receipt, wait in waits_for_finality(events).items():
        if wait > limit:
            yield f"{receipt[:16]} took {wait:.0f} s"
    for trade in load_trades(events):
        final_ms = trade["final_ms"] or float("inf")
        if trade["outcome"] == "receipt" and final_ms - trade["answered_ms"] > limit * 1000:
            yield f"the load's {trade}"


def what_is_done_settles(events: list[Event]) -> Iterator[str]:
    yield from map(str, reported_changes(events) - settled_changes(events))


def nothing_refused_or_repeated_settles(events: list[Event]) -> Iterator[str]:
    yield from map(str, settled_changes(events) - reported_changes(events))


def a_revoked_offer_is_never_taken(events: list[Event]) -> Iterator[str]:
    commands = {tuple(it["request"]["words"]) for it in done(events)}
    yield from (it[1] for it in commands if it[0] == "revoke" and ("accept", it[1]) in commands)


def an_offer_is_taken_once(events: list[Event]) -> Iterator[str]:
    commands = Counter(tuple(it["request"]["words"]) for it in done(events))
    yield from (it[1] for it, count in commands.items() if it[0] == "accept" and count > 1)


def the_book_keeps_its_orders_and_cancels(events: list[Event]) -> Iterator[str]:
    """Each order that was not cancelled still rests, and fills at its price, the best first."""
    for book in of_type(events, "book"):
        resting = {}
        for it in done(events):
            if it["request"]["wallet"] == book["wallet"]:
                match it["request"]["words"]:
                    case ["sell", _, _, "--price", price]:
                        resting[it["answer"]["id"]] = Decimal(price)
                    case ["cancel", order]:
                        del resting[order]
        listed = {it["id"] for it in book["orders"] if it["status"] == "open"}
        yield from (f"order {it} is not listed as open" for it in resting.keys() - listed)
        yield from (f"order {it} is listed as open" for it in listed - resting.keys())
        filled = [Decimal(it["price"]) for it in (book["sweep"] or {"fills": []})["fills"]]
        if filled != sorted(resting.values()):
            yield f"the sweep filled at {filled}, and not at {sorted(resting.values())}"


def a_power_cut_suspends_orders_and_loses_none(events: list[Event]) -> Iterator[str]:
    for resumed in of_type(events, "resumed"):
        if resumed["before"] != {"statuses": ["suspended"], "filled": "0"}:
            yield f"before the owner resumed it: {resumed['before']}"
        if resumed["after"] != {"statuses": ["open"], "filled": "1"}:
            yield f"after the owner resumed it: {resumed['after']}"


def deposits_count_once_and_exits_pay_all(events: list[Event]) -> Iterator[str]:
    restored = {it["wallet"]: it for it in of_type(events, "restored")}
    for left in of_type(events, "left"):
        name, token = left["wallet"], left["token"]
        asked = [it["request"]["words"] for it in done(events) if it["request"]["wallet"] == name]
        history, balance = restored[name]["history"], restored[name]["balance"]
        deposited = sorted(it["got_amount"] for it in history if it["kind"] == "deposit")
        if deposited != sorted(words[1] for words in asked if words[0] == "deposit"):
            yield f"{name} has the deposits {deposited}"
        drawn = sum(Decimal(words[1]) for words in asked if words[0] == "faucet")
        if balance["balances"] or totals(balance["ledger_balances"]).get(token, 0) != drawn:
            yield f"{name} drew {drawn} {token}, and after its exit has {balance}"


def every_refusal_has_a_kind(events: list[Event]) -> Iterator[str]:
    for it in of_type(events, "command"):
        if it["outcome"] in ("refused", "failed") and not it["answer"].get("error", {}).get("kind"):
            yield f"{it['request']}: {it['answer']}"
    for trade in load_trades(events):
        if trade["outcome"] == "refused" and not trade["reason"]:
            yield f"the load's {trade}"


def every_unknown_is_resolved(events: list[Event]) -> Iterator[str]:
    for name, runs in attempts(events).items():
        if not any(map(is_settled, runs)):
            yield f"{name}: {runs[-1]['answer']}"
    for trade in load_trades(events):
        if trade["outcome"] == "unknown":
            yield f"the load's {trade}"


def a_rerun_repeats_its_outcome(events: list[Event]) -> Iterator[str]:
    def substance(command: Event) -> Event:
        keys = ["outcome", "id", "receipt", "receipts", "payee", "funds", "gave", "got", "file"]
        # A resting order goes on trading after its command.
        keys += ["fills"] if command["request"]["words"][0] == "buy" else []
        return {key: command["answer"].get(key) for key in keys}

    for name, runs in attempts(events).items():
        known = [it for it in runs if it["outcome"] in ("done", "refused")]
        for rerun in known[1:]:
            repeated = rerun["answer"].get("error", rerun["answer"])["repeated"]
            if substance(rerun) != substance(known[0]) or not repeated:
                yield f"{name}: {known[0]['answer']}, and then {rerun['answer']}"
        for it in runs:
            if known and it["outcome"] == "failed" and it["at"] > known[0]["at"]:
                yield f"{name}: {known[0]['outcome']}, and then {it['answer']}"
            if it["answer"] and it.get("exit_status") not in (None, EXIT_STATUS[it["outcome"]]):
                yield f"{name}: {it['outcome']} with exit status {it['exit_status']}"


def takes(events: list[Event], market: str) -> list[Event]:
    """The taker's orders, each with the time at which it was first sent."""
    runs = attempts(events)
    return [
        it | {"sent": runs[it["request"]["id"]][0]["sent"]}
        for it in done(events)
        if it["request"]["wallet"] == "taker" and it["request"]["words"][2] == market
    ]


def fills_at(orders: list[Event], price: int) -> list[Event]:
    return [
        it
        for it in orders
        if any(round(Decimal(f["price"])) == price for f in it["answer"]["fills"])
    ]


def no_quote_outlives_its_switch(events: list[Event]) -> Iterator[str]:
    for switch in of_type(events, "switch"):
        grace = 0 if switch["switch"] == "cancel" else SWITCH_SECONDS
        for order in fills_at(takes(events, switch["market"]), switch["price"]):
            if order["sent"] > switch["at"] + grace:
                yield f"{switch} met an order sent {order['sent'] - switch['at']:.1f} s later"


def each_feed_holds_every_fill_once(events: list[Event]) -> Iterator[str]:
    def terms(fill: Event) -> tuple[str, str, str]:
        return fill["receipt"], fill["base"]["units"], fill["quote"]["units"]

    orders = [it for it in done(events) if it["request"]["wallet"] == "taker"]
    taken = Counter(terms(fill) for it in orders for fill in it["answer"]["fills"])
    for pages in of_type(events, "pages"):
        name = pages["wallet"]
        feed = [it["fill"] for it in of_type(events, "fill") if it["wallet"] == name]
        heard = Counter(map(terms, feed))
        yield from (f"{name} missed {it[1:]}" for it in taken - heard)
        yield from (f"{name} had an extra {it[1:]}" for it in heard - taken)
        if [it["sequence"] for it in feed] != list(range(1, len(feed) + 1)):
            yield f"{name} had a gap or a repeat in its sequence"
        if feed != [it | {"type": "fill"} for it in pages["fills"]] or not pages["up_to_date"]:
            yield f"{name} gave other fills in pages than in its feed"


def times_are_right_to_two_blocks(events: list[Event]) -> Iterator[str]:
    """A fill happened after its taker's order was sent, and before that was answered."""
    slack = 2 * of_type(events, "start")[0]["block_seconds"]
    runs = attempts(events)
    spans = {
        fill["receipt"]: (runs[it["request"]["id"]][0]["sent"], it["at"])
        for it in done(events)
        for fill in it["answer"].get("fills", [])
    }
    rows = [(f"{it['wallet']}'s feed", it["fill"]) for it in of_type(events, "fill")]
    for it in of_type(events, "history"):
        rows += [(f"{it['wallet']}'s history", row) for row in it["history"]]
    for source, row in rows:
        if row["receipt"] in spans:
            sent, answered = spans[row["receipt"]]
            shown = datetime.fromisoformat(row["time"]).timestamp()
            if not sent - slack <= shown <= answered + slack:
                yield f"{source} has {row['time']}, {shown - sent:+.0f} s from the order"


def restored_balances_add_up(events: list[Event]) -> Iterator[str]:
    model: dict[str, dict[str, Decimal]] = defaultdict(lambda: defaultdict(Decimal))
    for funded in of_type(events, "funded"):
        model[funded["wallet"]].update(totals(funded["funds"]))
    for wallet, gave, got in reported_changes(events).elements():
        for side, sign in ((gave, -1), (got, 1)):
            if side:
                model[wallet][side[0]] += sign * side[1]
        if gave and not got:
            model[f"{wallet} on the ledger"][gave[0]] += gave[1]
    for command in done(events):
        request = command["request"]
        if request["words"][0] == "accept":
            model[request["wallet"]]["FEE"] -= FEE / 2
            model[request["other"]]["FEE"] -= FEE / 2
        elif request["words"][0] == "buy":
            model[request["wallet"]]["FEE"] -= FEE * len(command["answer"]["fills"])
    for restored in restored_traders(events):
        name, balance = restored["wallet"], restored["balance"]
        kinds = Counter(row["kind"] for row in restored["history"])
        model[name]["FEE"] -= FEE * (kinds["move"] + kinds["withdrawal"])
        withdrawn = totals([it for it in balance["ledger_balances"] if it["asset"] != "FEE"])
        for place, held in (
            (name, totals(balance["balances"])),
            (f"{name} on the ledger", withdrawn),
        ):
            if held != {asset: amount for asset, amount in model[place].items() if amount}:
                yield f"{place} has {held}, and not {dict(model[place])}"
    loads = of_type(events, "load balances")
    rows = [(f"load-{load['name']}-{it['trader']}", it) for load in loads for it in load["rows"]]
    for restored in of_type(events, "restored"):
        name = restored["wallet"]
        own = {it["asset"]: it["units"] for owner, it in rows if owner == name}
        units = {it["asset"]: it["units"] for it in restored["balance"]["balances"]}
        if name.startswith("load-") and units != {k: v for k, v in own.items() if v != "0"}:
            yield f"{name} has {units}, and not {own}"


def the_audit_is_valid_and_nothing_is_minted(events: list[Event]) -> Iterator[str]:
    report = of_type(events, "audit")[0]["report"]
    if not report["valid"] or report["late_batches"] or report["bond_burned"] != "0":
        yield json.dumps(report | {"escrow": None})
    held: dict[str, Decimal] = defaultdict(Decimal)
    for restored in restored_traders(events):
        for asset, amount in totals(restored["balance"]["balances"]).items():
            held[asset] += amount
    escrow = totals(report["escrow"])
    # The load's traders hold FEE too, but none of the other assets.
    for asset in held.keys() - {"FEE"} | {it["token"] for it in of_type(events, "left")}:
        if held[asset] != escrow.get(asset, 0):
            yield f"owners hold {held[asset]} {asset}, and the ledger {escrow.get(asset)}"


def the_replicas_agree_and_final_stays_final(events: list[Event]) -> Iterator[str]:
    if len({it["hash"] for it in of_type(events, "export")}) != 1:
        yield f"the exports differ: {of_type(events, 'export')}"
    answers = sorted(of_type(events, "ledger"), key=lambda it: it["replica"])
    for old, new in itertools.pairwise(answers):
        went_back = any(new[key] < old[key] for key in ("final_height", "final_batches"))
        if old["replica"] == new["replica"] and went_back:
            yield f"{old}, and then {new}"


def nothing_planted_is_readable(events: list[Event]) -> Iterator[str]:
    yield from (f"{it['file']}: {it['found']}" for it in of_type(events, "searched") if it["found"])
    if not of_type(events, "control")[0]["found"]:
        yield "the search misses an offer's own terms"


def the_load_tool_finds_nothing(events: list[Event]) -> Iterator[str]:
    for load in of_type(events, "load"):
        if load["exit_status"] != 0 or load["summary"]["broken"]:
            yield str(load)


def recovered_at(events: list[Event], fault: Event) -> float:
    """When the cluster was next seen to take trades, with every node ready."""
    healthy = (it for it in of_type(events, "health") if not it["trouble"])
    return next((it["at"] for it in healthy if it["asked"] > fault["end"]), float("inf"))


def calm_trades(events: list[Event]) -> list[Event]:
    """The load's trades that were not on their way at a fault, or due before its recovery."""
    spans = [(it["start"] - 1, recovered_at(events, it)) for it in of_type(events, "fault")]
    return [it for it in load_trades(events) if not any(a <= it["due"] <= b for a, b in spans)]


def trading_reopens_by_itself(events: list[Event]) -> Iterator[str]:
    for fault in of_type(events, "fault"):
        if recovered_at(events, fault) > fault["end"] + RECOVERY_SECONDS:
            yield fault["name"]


def a_healthy_cluster_takes_trades(events: list[Event]) -> Iterator[str]:
    calm = calm_trades(events)
    for load in of_type(events, "load"):
        trades = [it for it in calm if it["load"] == load["name"]]
        refused = Counter(it["reason"] for it in trades if it["outcome"] != "receipt")
        if not trades or refused.total() > REFUSED_SHARE * len(trades):
            yield f"of {len(trades)} {load['name']}: {dict(refused)}"


CHECKS: list[Callable[[list[Event]], Iterator[str]]] = [
    every_receipt_is_final_in_time,
    what_is_done_settles,
    nothing_refused_or_repeated_settles,
    a_revoked_offer_is_never_taken,
    an_offer_is_taken_once,
    the_book_keeps_its_orders_and_cancels,
    a_power_cut_suspends_orders_and_loses_none,
    deposits_count_once_and_exits_pay_all,
    every_refusal_has_a_kind,
    every_unknown_is_resolved,
    a_rerun_repeats_its_outcome,
    no_quote_outlives_its_switch,
    each_feed_holds_every_fill_once,
    times_are_right_to_two_blocks,
    restored_balances_add_up,
    the_audit_is_valid_and_nothing_is_minted,
    the_replicas_agree_and_final_stays_final,
    nothing_planted_is_readable,
    the_load_tool_finds_nothing,
    trading_reopens_by_itself,
    a_healthy_cluster_takes_trades,
]
