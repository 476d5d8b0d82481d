"""Runs a cluster under requests of every kind and faults at random, and records it."""

import argparse
import itertools
import random
import signal
import subprocess
import threading
import time
from pathlib import Path
from time import time as now

from traffic.devices import Device
from traffic.ending import each, gather, restore, wind_down
from traffic.habits import Trader
from traffic.harness import Broken, say, veil
from traffic.nemesis import Nemesis
from traffic.site import Site
from traffic.world import PAID, TOKENS, Phrase, World

TRADING = {"order": 40, "replace": 9, "cancel": 7, "race": 2, "batch": 3, "repeat": 8, "look": 25}
MOVING = {
    "unnamed_order": 4,
    "trade_deposit": 2,
    "withdraw": 3,
    "deposit": 1.5,
    "faucet": 0.4,
    "transfer": 0.5,
    "offer": 3,
    "accept": 4,
    "invoice": 3,
    "pay": 3,
    "revoke": 1,
}
SWEEPING = {"sweep": 0.5, "timer": 0.3, "revoke_all": 0.15}
EVERYTHING = TRADING | MOVING | SWEEPING | {"quote": 1}
RICH = {"USDC": 2_000_000, "ETH": 1000, "BTC": 1000, "FEE": 500} | dict.fromkeys(PAID, 5_000_000)
POOR = {"USDC": 8000, "ETH": 3, "BTC": 3, "FEE": 3, "P2": 40, "P3": 40}
# For each phrase: what it does, its funds and its devices. A device has a daemon (d), a guarding feed (g) or quotes (q).
PHRASES = {
    "maker": (EVERYTHING, RICH, ("dq", "dgq")),
    "mixed": (EVERYTHING, RICH, ("d", "d", "")),
    "steady": (TRADING | MOVING, RICH, ("d",)),
    "typist": (EVERYTHING | {k: 4 * v for k, v in MOVING.items()}, RICH, ("", "")),
    "poor": (EVERYTHING, POOR, ("dq", "d")),
    "leaver": (TRADING | MOVING | {"exit": 0.5}, POOR, ("", "dg")),
    "loner": ({"lone_order": 10, "look": 3}, POOR, ("", "")),
}
NODES = "kill kill kill pause pause cut cut wipe kill_all reorg reorg"
DEVICES = "kill_daemon kill_daemon pause_daemon close_feed cut_device cut_device cut_device lose_device copy_device"
CHORES = "backup backup resize resize resize rotate halt rehome stall reorg"


def open_phrase(w: World, name: str) -> list[Device]:
    weights, funds, shapes = PHRASES[name]
    phrase = w.phrases[name] = Phrase(name, weights | w.options.weights)
    first, *others = devices = [
        Device(w, phrase, *(it in shape for it in "dgq")) for shape in shapes
    ]
    made = first.must("new")
    phrase.words, phrase.account = made["phrase"], made["account"]
    w.add("phrase", phrase=name, account=phrase.account)
    for kind, held in ("faucet", {k: 2 * v for k, v in RICH.items()}), ("deposit", funds):
        terms = {"funds": [{"amount": str(v), "asset": k} for k, v in held.items()], "wait": True}
        if (
            first.attempt({"kind": kind, "rid": f"first {kind}", "terms": terms}, "command")[
                "outcome"
            ]
            != "done"
        ):
            raise Broken(f"no first {kind} for {name}")
    for device in others:
        device.must("restore", stdin=phrase.words)
    return devices


def adopt(device: Device) -> None:
    w = device.w
    device.phrase.devices.append(device)
    if not device.served:
        w.thread(Trader(device, 1.5 / w.options.pace).run)
        return
    device.on_start = Trader(device, 1).greet
    threading.Thread(target=device.keep_serving, daemon=True).start()
    for _ in range(2):
        w.thread(Trader(device, 0.7 / w.options.pace, TRADING | {"sweep": 1}).run)
    w.thread(
        Trader(device, 3 / w.options.pace, MOVING | {"revoke_all": 1, "exit": 1, "timer": 1}).run
    )
    if device.quoting:
        w.thread(Trader(device, 0.5 / w.options.pace, ["quote"]).run)


def watch(w: World, over: threading.Event) -> None:
    c = w.c
    while not over.wait(2):
        for name, child in list(c.running.items()):
            if child.poll() is not None and child.pid not in c.expected:
                w.add("died", node=name, status=child.returncode, log=c.log(name)[-1500:])
                say("DIED", name)
                c.start(name)
        sent, status = now(), c.status()
        w.add("status", sent=sent, **{k: status.get(k) for k in ("trading", "refusing", "batches")})
        name, sent = random.choice(c.named("ledger")), now()
        try:
            found = veil("ledger", "status", "--ledger", c.info[name]["url"], timeout=3).json
            w.add(
                "ledger",
                sent=sent,
                replica=name,
                **{k: found[k] for k in ("height", "final_height", "final_batches")},
            )
        except (Broken, KeyError, subprocess.TimeoutExpired):
            pass


def run(out: Path, options: argparse.Namespace) -> None:
    (out / "work").mkdir(parents=True)
    c = Site(out / "work")
    try:
        c.init(
            "--block-time",
            f"{options.block}s",
            "--proof-cost",
            "0s",
            "--tokens",
            TOKENS,
            ledger=3,
            sequencer=3,
            builder=options.builders,
            gateway=2,
            prover=2,
            exchange=3,
        )
        c.trading()
        second = c.add(exchange=3)
        c.trading()
        w, over = World(c, out, options), threading.Event()
        w.exchanges = ["exchange-0", second[0]]
        w.add("start", options=vars(options))
        devices = each(lambda name: open_phrase(w, name), PHRASES)
        say("funded")
        threading.Thread(target=watch, args=(w, over), daemon=True).start()
        for device in itertools.chain(*devices):
            adopt(device)
        for name, calm, kinds in (
            ("a", 12, options.nodes),
            ("b", 25, options.nodes),
            ("c", 4, options.devices),
            ("d", 15, options.chores),
        ):
            w.thread(Nemesis(w, name, calm * options.calm, kinds.split(), adopt).run)
        time.sleep(options.seconds)
        w.stopping.set()
        for thread in w.threads:
            thread.join(200)
        say("stopped")
        wind_down(w)
        say("quiet")
        gather(w)
        over.set()
        for d in w.devices():
            d.wanted = False
            d.end(signal.SIGKILL)
        say("gathered")
        restore(w)
        w.add("end")
    finally:
        for child in c.children:
            child.kill()
