"""Brings a run to rest, and records what every folder and the ledger then say."""

import itertools
import random
import shutil
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

import planted
from record import Event, of_type, receipts_in
from traffic.devices import Device
from traffic.harness import chain_of, say, until, veil, within
from traffic.world import Phrase, World

T = TypeVar("T")


def each(run: Callable[[T], object], items: Iterable[T], workers: int = 6) -> list[Any]:
    with ThreadPoolExecutor(workers) as pool:
        return list(pool.map(run, items))


def is_settled(d: Device) -> bool:
    return not any(
        it["status"] in ("receipted", "overdue")
        or (it["kind"], it["status"]) == ("deposit", "queued")
        for it in d.must("history", "--all")["history"]
    )


def wind_down(w: World) -> None:
    """With no fault left, resolves what is unknown, ends all orders and waits for finality."""
    c = w.c
    c.trading(180)
    w.add("calm")

    def resolve(d: Device) -> None:
        if not (d.served and d.wanted):
            d.served = d.wanted = True
            threading.Thread(target=d.keep_serving, daemon=True).start()
        until(lambda: d.port, f"daemon of {d.name}", 90)
        d.attempt({"kind": "timer", "terms": {"after": None}}, "api")
        for _ in range(3):
            for op, via in list(d.doubts.values()):
                d.attempt(op, via, cut_short=60, closing=True)

    each(resolve, w.devices(), 20)
    for d in w.devices():
        d.attempt({"kind": "orders", "terms": {}}, "api")
    for p in w.phrases.values():
        p.devices[0].attempt({"kind": "cancel", "rid": "last sweep", "terms": {"all": True}}, "api")
    for _ in range(2):
        each(lambda d: d.attempt({"kind": "balance", "terms": {}}, "command"), w.devices())
        c.blocks(4)
    for p in w.phrases.values():
        within(150, partial(is_settled, p.devices[0]), 2)
    within(60, lambda: len(set(c.status()["batches"].values())) == 1, 1)
    c.blocks(2)
    w.add("quiet")


def gather(w: World) -> None:
    c, calls = w.c, of_type(w.record.events, "call")

    def ask(d: Device) -> None:
        own = [
            it
            for it in calls
            if it["dev"] == d.name
            and it["op"]["kind"] in ("order", "replace")
            and not it["op"].get("altered")
        ]
        for id in {it["answer"]["id"] for it in own if it["outcome"] == "done"}:
            d.attempt({"kind": "one order", "terms": {"id": id}}, "api", last=True)
        for rid in {
            it["op"]["rid"]
            for it in own
            if not it["op"].get("unnamed") and (it["outcome"] != "done" or random.random() < 0.1)
        }:
            d.attempt({"kind": "orders", "terms": {"request_id": rid}}, "api", last=True)
        fills: list[Event] = []
        while (page := d.http("GET", f"/fills?after={len(fills)}", None)[1])["fills"]:
            fills += page["fills"]
        d.note("fills", fills=fills, up_to_date=page["up_to_date"])
        d.note("statement", how="device", balance=d.must("balance"), **d.must("history", "--all"))
        d.attempt({"kind": "balance", "terms": {}}, "api", last=True)

    each(ask, w.devices())
    say("devices asked")
    ledgers = ["--ledger", ",".join(c.info[n]["url"] for n in c.named("ledger"))]

    def rebuild(p: Phrase) -> None:
        key = p.devices[0].must("view-key")
        for how, command, text, target in (
            ("ledger", "restore", p.words, ledgers),
            ("restored", "restore", p.words, None),
            ("viewer", "watch", key.get("view_key", ""), None),
        ):
            d = Device(w, p, False)
            d.must(command, stdin=text, target=target)
            d.note(
                "statement",
                how=how,
                balance=d.must("balance", target=target),
                **d.must("history", "--all", target=target),
            )

    each(rebuild, w.phrases.values())
    receipts = sorted(set(receipts_in([it["answer"] for it in calls])))
    each(
        lambda it: w.add("receipt", hex=it, found=veil("receipt", *ledgers, it, must=False).json),
        random.sample(receipts, min(200, len(receipts))),
    )
    exports = []
    for name in c.named("ledger"):
        veil(
            "ledger",
            "export",
            "--ledger",
            c.info[name]["url"],
            "--out",
            c.scratch / f"{name}.export",
        )
        exports.append(chain_of(c.scratch / f"{name}.export"))
    w.add("exports", agree=len({it[: min(map(len, exports))] for it in exports}) == 1)
    w.add("audit", report=veil("audit", *ledgers, must=False, timeout=300).json)
    accounts = [p.account.encode() for p in w.phrases.values()]
    places = [*c.scratch.glob("*.export"), c.scratch / "hosts", c.scratch / "backup"]
    searches = [planted.search(place) for place in places]
    searches += [
        planted.search(c.scratch / f"{name}.log", planted.SECRETS + accounts) for name in c.running
    ]
    for found in itertools.chain(*searches):
        w.add("searched", **found)


def restore(w: World) -> None:
    """Loses every disk, restores the latest backup, and looks up the last receipts from before it."""
    c, tools = w.c, of_type(w.record.events, "tool")
    backups = [it["sent"] for it in tools if it["words"][1] == "backup" and not it["status"]]
    if not backups:
        return
    earlier = [it["answer"] for it in of_type(w.record.events, "call") if it["at"] < backups[-1]]
    c.kill(*(names := list(c.running)))
    words = "cluster", "restore", "--dir", c.dir, "--from", c.scratch / "backup", "--yes"
    veil(*words)
    shutil.rmtree(c.scratch / "hosts")
    c.deploy(*names)
    veil(*words)

    def look_up(receipt: str) -> None:
        def status() -> Any:
            return veil("receipt", "--cluster", c.dir, receipt, must=False).json

        within(90, lambda: status().get("status") not in ("receipted", "overdue"), 1)
        w.add("receipt", hex=receipt, found=status(), restored=True)

    each(look_up, list(dict.fromkeys(receipts_in(earlier)))[-25:])
