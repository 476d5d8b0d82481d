"""Faults of nodes, links and devices, and the operator's chores."""

import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from time import time as now
from typing import Any

from traffic.devices import Device
from traffic.harness import Broken, say, until, veil, within
from traffic.world import MARKETS, World

ROLES = "sequencer", "ledger", "exchange", "builder", "gateway", "prover"


BUSY = {role: threading.Lock() for role in (*ROLES, "operator")}


class Nemesis:
    def __init__(
        self,
        w: World,
        name: str,
        calm: float,
        kinds: list[str],
        adopt: Callable[[Device], None],
    ) -> None:
        self.w, self.c, self.calm, self.kinds, self.adopt = w, w.c, calm, kinds, adopt
        self.r = random.Random(f"{w.seed} {name}")

    def run(self) -> None:
        while self.kinds and not self.w.stopping.wait(self.r.uniform(0.3, 1.7) * self.calm):
            kind, start = self.r.choice(self.kinds), now()
            try:
                what = getattr(self, kind)()
            except (Broken, subprocess.TimeoutExpired) as error:
                what = self.w.add("stuck", kind=kind, start=start, error=str(error))["error"]
            if what:
                self.w.add("fault", kind=kind, what=what, start=start)
                say(kind, what, f"({now() - start:.0f} s)")

    @contextmanager
    def holding(self, *roles: str) -> Iterator[None]:
        for role in sorted(roles):
            BUSY[role].acquire()
        try:
            yield
        finally:
            for role in roles:
                BUSY[role].release()

    def role(
        self,
        roles: Sequence[str] = (
            "sequencer",
            "sequencer",
            "exchange",
            "exchange",
            "gateway",
            *ROLES,
        ),
    ) -> str:
        roles = [it for it in roles if self.c.named(it)]
        return self.r.choice([it for it in roles if not BUSY[it].locked()] or roles)

    def victim(self, role: str) -> str:
        names = self.c.named(role)
        metric = "veil_posting" if role == "builder" else "veil_replica_leader"
        leaders = [n for n in names if self.c.metric(n, metric) == 1]
        return self.r.choice(leaders if leaders and self.r.random() < 0.8 else names)

    def outage(self) -> None:
        time.sleep(self.r.choice((0.3, 1, 2.5, 5, 11)))

    def tool(self, *words: object) -> Any:
        sent, result = now(), veil(*words, must=False, timeout=150)
        self.w.add(
            "tool",
            words=list(map(str, words[:-2])),
            sent=sent,
            status=result.code,
            answer=result.json,
        )
        return result

    def recover(self, role: str) -> None:
        self.c.ready(*self.c.named(role), seconds=90)
        if role == "sequencer" and within(90, self.is_suspension_known):
            for device in self.devices() if self.c.status()["suspended_orders"] else []:
                self.resume_orders(device)

    def is_suspension_known(self) -> bool:
        return self.c.status()["suspended_orders"] is not None

    def resume_orders(self, device: Device) -> None:
        orders = (device.run(["orders"]).json or {}).get("orders", [])
        if suspended := [it["id"] for it in orders if it["status"] == "suspended"]:
            device.run(["orders", "--resume", *suspended])

    def kill(self, whole: bool = False, wipe: bool = False) -> object:
        with self.holding(
            role := self.role(("sequencer", "ledger", "builder")) if wipe else self.role()
        ):
            names = self.c.named(role) if whole else [self.victim(role)]
            how = self.r.choice(("kill", "kill", "cut_power", "stop"))
            getattr(self.c, how)(*names)
            if wipe:
                self.c.wipe(*names)
            self.outage()
            self.c.start(*names)
            self.recover(role)
        return [how, *names]

    def kill_all(self) -> object:
        return self.kill(whole=True)

    def wipe(self) -> object:
        return self.kill(wipe=True)

    def pause(self) -> object:
        with self.holding(role := self.role()):
            names = self.c.named(role) if self.r.random() < 0.25 else [self.victim(role)]
            self.c.signal(signal.SIGSTOP, *names)
            self.outage()
            self.c.signal(signal.SIGCONT, *names)
            self.recover(role)
        return names

    def cut(self) -> object:
        with self.holding(role := self.role()):
            name, other = self.victim(role), self.r.choice(("", "", role, "sequencer", "ledger"))
            how = self.r.choice(("both", "both", "in", "out"))
            with self.c.severed([name], self.c.named(other), how):
                self.outage()
            self.recover(role)
        return [name, other or "all nodes", how]

    def reorg(self) -> object:
        self.tool(
            "ledger",
            "reorg",
            "--depth",
            depth := self.r.randint(1, 3),
            "--transactions",
            how := self.r.choice(("drop", "drop", "mixed", "reorder")),
            "--cluster",
            self.c.dir,
        )
        return [depth, how]

    def insist(self, *words: object, seconds: int = 120) -> None:
        until(lambda: not self.tool(*words).code, f"success of {words[:2]}", seconds, 1)

    def stall(self) -> object:
        self.insist("ledger", "set", "--stalled", "true", "--cluster", self.c.dir, seconds=60)
        self.outage()
        self.insist("ledger", "set", "--stalled", "false", "--cluster", self.c.dir, seconds=60)
        return "ledger"

    def backup(self) -> object:
        with self.holding("operator"):
            return [
                "status",
                self.tool(
                    "cluster", "backup", "--to", self.c.scratch / "backup", "--dir", self.c.dir
                ).code,
            ]

    def resize(self) -> object:
        role = self.r.choice(("sequencer", "sequencer", "ledger"))
        with self.holding(role, "operator"):
            if len(old := self.c.named(role)) < 4:
                names = self.c.add(**{role: self.r.choice((1, 2, 2))})
                if self.r.random() < 0.5:
                    time.sleep(self.r.uniform(0, 2))
                    self.c.kill(name := self.victim(role))
                    self.c.start(name)
                until(
                    lambda: (
                        {n.get("voters") for n in self.c.nodes(role)} == {len(old) + len(names)}
                    ),
                    f"votes for {names}",
                    90,
                    1,
                )
            else:
                first = self.victim(role)
                names = [first, *self.r.sample([n for n in old if n != first], len(old) - 4)]
                self.c.expected |= {self.c.running[n].pid for n in names}
                self.insist("cluster", "remove", *names, "--dir", self.c.dir)
                self.c.kill(*names)
                for name in names:
                    del self.c.running[name]
            self.w.publish()
            self.recover(role)
        return ["add" if len(old) < 4 else "remove", *names]

    def rotate(self) -> object:
        with self.holding("operator"):
            key = self.r.choice(("receipt", "receipt", "unsealing", "data", "operator"))
            self.insist("operator", "rotate-key", key, "--cluster", self.c.dir)
        return key

    def market(self, *words: object) -> None:
        self.insist("operator", "market", *words, "--cluster", self.c.dir, seconds=90)

    def halt(self) -> object:
        with self.holding("operator"):
            self.market(market := self.r.choice(MARKETS), "--halt")
            self.outage()
            self.market(market, "--resume")
        return market

    def rehome(self) -> object:
        with self.holding("operator"):
            self.market(
                *(words := [self.r.choice(MARKETS), "--home", self.r.choice(self.w.exchanges)])
            )
        return words

    def devices(self) -> list[Device]:
        return [d for d in self.w.devices() if not d.retired]

    def served_device(self) -> Device | None:
        served = [d for d in self.devices() if d.port]
        return self.r.choice(served) if served else None

    def kill_daemon(self) -> object:
        if not (d := self.served_device()):
            return None
        d.end(how := self.r.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)))
        return [d.name, how.name]

    def pause_daemon(self) -> object:
        if not (d := self.served_device()) or not (child := d.child):
            return None
        child.send_signal(signal.SIGSTOP)
        d.note("daemon", what="paused")
        self.outage()
        d.note("daemon", what="woken")
        child.send_signal(signal.SIGCONT)
        return d.name

    def close_feed(self) -> object:
        if not (d := self.served_device()) or not d.feed or d.feed.closed:
            return None
        d.note("feed", what="closed", feed=d.feed.number)
        d.feed.close()
        return d.name

    def cut_device(self) -> object:
        d = self.r.choice(self.devices())
        roles = self.r.sample(("exchange", "gateway", "ledger"), self.r.randint(1, 3))
        how, crash = self.r.choice(("both", "in", "in", "out")), self.r.random() < 0.3
        with self.c.severed([d.name], [n for role in roles for n in self.c.named(role)], how):
            self.outage()
            if crash:
                d.end(signal.SIGKILL)
        return [d.name, *roles, how, *["crash"] * crash]

    def copy_device(self) -> object:
        """A stopped daemon's folder is copied, and the copy comes into use some seconds later."""
        if not (old := self.served_device()) or sum(not d.retired for d in old.phrase.devices) > 2:
            return None
        new = Device(self.w, old.phrase, self.r.random() < 0.6)
        with old.idle:
            old.end(signal.SIGTERM)
            if not within(10, lambda: not old.commands, 0.05):
                return [old.name, "SIGTERM"]
            subprocess.run(["cp", "-a", old.dir, new.dir], check=True)
        new.note("copied", of=old.name)

        def adopt_later() -> None:
            self.w.stopping.wait(self.r.choice((1, 20, 70)))
            self.adopt(new)

        self.w.thread(adopt_later)
        return [old.name, new.name]

    def lose_device(self) -> object:
        """A device dies for the rest of the run, and its owner restores another from the phrase."""
        old = self.r.choice(self.devices())
        if old is old.phrase.devices[0]:
            return None
        new = Device(self.w, old.phrase, old.served, old.guarded, old.quoting)
        old.retired, old.wanted = True, False
        old.end(signal.SIGKILL)

        def restore() -> None:
            for _ in range(5):
                sent, result = now(), new.run(["restore"], old.phrase.words)
                new.note("restore", sent=sent, status=result.code, answer=result.json)
                if not result.code:
                    self.adopt(new)
                    return

        self.w.thread(restore)
        return [old.name, new.name]
