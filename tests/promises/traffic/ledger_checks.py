"""Checks of receipts, the ledger and the nodes."""

import itertools

from checks import totals
from traffic.facts import Record, Verdicts, added, check, grouped, nullifiers, place, summed, unless


@check
def receipts_settle_as_promised(r: Record) -> Verdicts:
    for it in r.of["receipt"]:
        yield unless(
            it.get("restored") or it["found"].get("status") == "final",
            place(it["hex"]),
            it["found"],
        )
    settled = {
        place(it["receipt"]): it["status"]
        for rows in r.rows.values()
        for it in rows
        if it["receipt"]
    }
    for at, seen in r.seen.items():
        yield unless(settled.get(at) == "final", at, "of", r.t(seen), "is", settled.get(at))


@check
def one_receipt_for_a_note_and_a_place(r: Record) -> Verdicts:
    for at, found in grouped(r.first_seen, place).items():
        yield unless(
            len(found) == 1,
            at,
            "has",
            len(found),
            "receipts and",
            len({it[:-128] for it in found}),
            "promises",
        )
    spends = [(it, place(receipt)) for receipt in r.first_seen for it in nullifiers(receipt)]
    for same in grouped(set(spends), lambda it: it[0]).values():
        yield unless(len(same) == 1, same)


@check
def the_audit_passes_and_nothing_is_minted(r: Record) -> Verdicts:
    report = r.of["audit"][0]["report"]
    yield unless(report["valid"], report)
    held, outside = (
        summed(totals(it["balance"][place]) for it in r.truth.values())
        for place in ("balances", "ledger_balances")
    )
    minted = added(
        row for it in r.truth.values() for row in it["history"] if row["kind"] == "faucet"
    )
    for asset in minted.keys() - {"FEE"}:
        yield unless(
            held.get(asset, 0) == totals(report["escrow"]).get(asset, 0),
            "owners hold",
            held.get(asset, 0),
            asset,
            "and escrow",
            totals(report["escrow"]).get(asset),
        )
        yield unless(
            held.get(asset, 0) + outside.get(asset, 0) == minted[asset],
            asset,
            held.get(asset, 0),
            "+",
            outside.get(asset, 0),
            "of",
            minted[asset],
        )


@check
def the_ledger_never_goes_back(r: Record) -> Verdicts:
    yield unless(r.of["exports"][0]["agree"], "the replicas' exports differ")
    for old, new in itertools.pairwise(r.of["ledger"]):
        yield unless(
            all(new[k] >= old[k] for k in ("height", "final_height", "final_batches")), old, new
        )


@check
def nothing_planted_is_readable(r: Record) -> Verdicts:
    for it in r.of["searched"]:
        yield unless(not it["found"], it)


@check
def a_backup_keeps_earlier_receipts(r: Record) -> Verdicts:
    for it in r.of["receipt"]:
        if it.get("restored"):
            yield unless(it["found"].get("status") == "final", place(it["hex"]), it["found"])


@check
def nothing_dies_or_stays_down(r: Record) -> Verdicts:
    for it in r.of["died"] + r.of["stuck"] + r.of["harness error"]:
        yield str(it)
    for it in r.of["daemon"]:
        is_bad = it["what"] == "hung at its stop" or (
            it["what"] == "ended" and (not it["asked"] or it["status"] not in (0, -9))
        )
        yield unless(not is_bad, r.t(it["at"]), it)
    for it in r.of["status"]:
        yield unless(
            it["trading"] or not r.is_calm(it["sent"], it["at"]), r.t(it["at"]), it["refusing"]
        )
    for it in r.calls:
        is_hung = (
            it["at"] - it["sent"] > 59
            and not it["op"]["terms"].get("wait")
            and it["op"]["kind"] not in ("withdraw", "exit")
        )
        yield unless(not is_hung or it["outcome"] != "unknown", "no answer:", r.call(it))
