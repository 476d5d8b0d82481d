"""Runs the nodes and the loads of some hosts, kills on schedule, and records what they use."""

import json
import os
import resource
import signal
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from links import site_of
from loads import LOADS, Plan
from room import check_room

SAMPLES = "samples.jsonl"
DOWN_SECONDS = 10
READY_PATIENCE_S = 900
# Another host's load needs these nodes until its trades are final, and this one cannot see that.
LINGER_BLOCKS = 30


@dataclass
class Program:
    name: str
    host: str
    line: list[str]
    folder: Path
    log: Path

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.line, cwd=self.folder, stdout=log, stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def usage(self) -> tuple[int, float, int] | None:
        """Its process, that one's CPU seconds, and its resident bytes."""
        if self.process.poll() is not None:
            return None
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return self.process.pid, seconds, int(fields[21]) * resource.getpagesize()


class Run:
    """`entries` has the words that run a command on each of the hosts that this process plays."""

    def __init__(self, veil: str, cluster: Path, entries: dict[str, list[str]], out: Path) -> None:
        self.veil, self.cluster, self.entries, self.out = veil, cluster, entries, out
        self.plan = Plan.read(cluster)
        listed = tomllib.loads((cluster / "cluster.toml").read_text())["nodes"]
        self.monitors: dict[str, str] = {node["name"]: node["monitor"] for node in listed}
        self.nodes = {
            name: self.program(name, host, "node", "--config", f"{name}/node.toml")
            for name in self.monitors
            if (host := self.host_of(name)) in entries
        }
        self.loads: list[Program] = []
        self.is_over = threading.Event()

    def host_of(self, node: str) -> str:
        return self.monitors[node].rpartition(":")[0]

    def program(self, name: str, host: str, *words: str) -> Program:
        line = [*self.entries[host], self.veil, *words]
        return Program(name, host, line, self.cluster, self.out / f"{name}.log")

    def status(self) -> dict[str, list[dict[str, str]]]:
        line = [self.veil, "cluster", "status", "--dir", str(self.cluster), "--json"]
        return dict(
            json.loads(subprocess.run(line, capture_output=True, check=False).stdout or "{}")
        )

    def leaders(self) -> list[str]:
        return [node["name"] for node in self.status().get("nodes", []) if node["leader"]]

    def add_loads(self, start_at: float | None) -> None:
        flags = [*LOADS[self.plan.name].flags(self.plan).split(), "--patience", "5m"]
        if start_at:
            flags += ["--start-at", f"{datetime.fromtimestamp(start_at, UTC):%FT%TZ}"]
        count = len(self.plan.senders)
        for number, host in enumerate(self.plan.senders, 1):
            if host in self.entries:
                share = LOADS[self.plan.name].share(number, count).split() if count > 1 else []
                words = ["load", "--cluster", ".", "--out", str(self.out / f"load-{number}")]
                self.loads.append(self.program(f"load-{number}", host, *words, *flags, *share))

    def sample(self) -> None:
        with (self.out / SAMPLES).open("w", buffering=1) as file:
            while not self.is_over.wait(1 - time.time() % 1):
                programs = {}
                for program in [*self.nodes.values(), *self.loads]:
                    # It may not have started, or may end meanwhile.
                    with suppress(AttributeError, OSError):
                        programs[program.name] = program.usage()
                ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
                machine = [tick / os.sysconf("SC_CLK_TCK") for tick in ticks]
                print(json.dumps({"at": time.time(), "machine": machine, **programs}), file=file)

    def scrape(self, suffix: str) -> None:
        for name, node in self.nodes.items():
            url = f"http://127.0.0.1:{self.monitors[name].rpartition(':')[2]}/metrics"
            saved = ["--output", str(self.out / f"{name}.{suffix}")]
            curl = ["curl", "--silent", "--noproxy", "*", "--max-time", "2", *saved, url]
            subprocess.run([*self.entries[node.host], *curl], check=False)

    def kill(self, victim: str, at: float) -> None:
        # Every host asks before any kills, so that they agree on the leader.
        sleep_until(at - 2)
        role = "sequencer" if victim == "site" else victim
        leader = next((it for it in self.leaders() if it.startswith(role)), None)
        if leader is None:
            return print(f"no {role} leads, so none is killed", file=sys.stderr)
        site = site_of(self.host_of(leader)) if victim == "site" else None
        nodes = [it for it in self.nodes.values() if it.name == leader or site_of(it.host) == site]
        sleep_until(at)
        for node in nodes:
            if self.plan.pauses:
                node.process.send_signal(signal.SIGSTOP)
            else:
                node.kill()
            print(f"{'paused' if self.plan.pauses else 'killed'} {node.name}", file=sys.stderr)
        if not self.is_over.wait(DOWN_SECONDS):
            for node in nodes:
                if self.plan.pauses:
                    node.process.send_signal(signal.SIGCONT)
                else:
                    node.start()

    def await_start(self) -> float:
        started = self.out / self.loads[0].name / "started"
        until(lambda: started.exists() or self.loads[0].process.poll() is not None)
        if not started.exists():
            sys.exit(f"the load did not start; see {self.loads[0].log}")
        return int(started.read_text()) / 1000


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + READY_PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"the cluster or its load was not ready within {READY_PATIENCE_S} s")
        time.sleep(0.2)


def play(
    veil: str, cluster: Path, entries: dict[str, list[str]], start_at: float | None, out: Path
) -> None:
    """Without `start_at`, all hosts must be this process's, and trading starts as soon as it can."""
    out.mkdir(parents=True)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    run = Run(veil, cluster.resolve(), entries, out.resolve())
    plan = run.plan
    if plan.clients:
        check_room(plan, run.cluster, list(entries), most_files)
    plan.write(out)
    run.add_loads(start_at)
    with ExitStack() as cleanup:

        def start(programs: list[Program]) -> None:
            for program in programs:
                program.start()
                cleanup.callback(program.kill)

        start(list(run.nodes.values()))
        until(lambda: run.status().get("accepting") and "exchange" in "".join(run.leaders()))
        start(run.loads)
        cleanup.callback(run.is_over.set)
        threading.Thread(target=run.sample, daemon=True).start()
        origin = start_at or run.await_start()
        for victim, second in plan.kills:
            threading.Thread(target=run.kill, args=(victim, origin + second), daemon=True).start()
        window = LOADS[plan.name].window(plan)
        for suffix, second in [("before", window.start), ("after", window.stop)]:
            sleep_until(origin + second)
            run.scrape(suffix)
        for load in run.loads:
            load.process.wait()
        if start_at and run.nodes:
            await_quiet(run, 12 if plan.has_proofs else 4)


def await_quiet(run: Run, block_s: int) -> None:
    """Returns once no note has been spent for long enough that every load has checked its trades."""
    spent = None
    while spent != (spent := run.status().get("nullifiers")):
        time.sleep(LINGER_BLOCKS * block_s)
