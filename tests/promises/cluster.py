"""Runs the program against one cluster, and watches that cluster."""

import asyncio
import contextlib
import json
import os
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import aiohttp

from record import RECOVERY_SECONDS, Event, Recorder


@dataclass
class Answer:
    status: int
    body: Any
    errors: str


class Cluster:
    def __init__(self, program: Path, out: Path, directory: Path, block_seconds: int) -> None:
        self.program = program
        self.out = out
        self.dir = directory
        self.block_seconds = block_seconds
        self.record = Recorder(out / "record.jsonl")
        self.stopping = asyncio.Event()

    @contextlib.asynccontextmanager
    async def process(self, *words: object) -> AsyncIterator[asyncio.subprocess.Process]:
        environment = {k: v for k, v in os.environ.items() if not k.startswith("VEIL_")}
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            self.program,
            "--json",
            *map(str, words),
            cwd=self.out,
            env=environment | {"VEIL_PASSPHRASE": "checker"},
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
        )
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def run(self, *words: object, text: str = "", kill_after: float = 900) -> Answer:
        async with self.process(*words) as process:
            try:
                out, errors = await asyncio.wait_for(process.communicate(text.encode()), kill_after)
            except TimeoutError:
                return Answer(-9, None, "killed")
            body = json.loads(out) if out.strip() else None
            return Answer(await process.wait(), body, errors.decode()[-1000:])

    async def must(self, *words: object, text: str = "") -> Any:
        answer = await self.run(*words, text=text)
        if answer.status != 0:
            raise RuntimeError(f"{words}: {answer}")
        return answer.body

    def wallet(self, name: str) -> list[object]:
        return ["wallet", "--wallet", name, "--cluster", self.dir]

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Runs the cluster on this machine."""
        shape = "--sequencers 3 --builders 2 --exchanges 2 --provers 1 --prover-slots 3"
        pace = f"--block-time {self.block_seconds}s --proof-cost 0s"
        try:
            await self.must(
                "cluster", "up", "--dir", self.dir, "--detach", *shape.split(), *pace.split()
            )
            yield
        finally:
            await self.run("cluster", "down", "--dir", self.dir)

    async def status(self) -> Any:
        return await self.must("cluster", "status", "--dir", self.dir)

    async def nodes(self, role: str) -> list[Event]:
        """The nodes of a role, with the leader first."""
        nodes = [node for node in (await self.status())["nodes"] if node["role"] == role]
        return sorted(nodes, key=lambda node: not node["leader"])

    async def stop_all_but_the_ledger(self) -> None:
        for node in (await self.status())["nodes"]:
            if node["role"] != "ledger":
                await self.must("cluster", "stop", "--dir", self.dir, node["name"])

    async def trouble(self) -> list[str]:
        """The nodes that are not ready, and why trades are not taken."""
        status = await self.status()
        found = [] if status["trading"] else [status["refusing"] or "an exchange has no leader"]

        async def ask(http: aiohttp.ClientSession, node: Event) -> None:
            try:
                async with http.get(node["monitor"] + "ready") as response:
                    if not response.ok:
                        found.append(f"{node['name']}: {(await response.text()).strip()}")
            except (aiohttp.ClientError, TimeoutError):
                found.append(f"{node['name']}: no answer")

        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(2)) as http:
            await asyncio.gather(*(ask(http, node) for node in status["nodes"]))
        return found

    async def recovers(self) -> bool:
        deadline = time.time() + RECOVERY_SECONDS
        while await self.trouble():
            if time.time() > deadline:
                return False
            await asyncio.sleep(1)
        return True

    async def watch_health(self) -> None:
        while True:
            asked = time.time()
            self.record.add("health", asked=asked, trouble=await self.trouble())
            await asyncio.sleep(1)

    async def watch_replica(self, node: Event) -> None:
        while True:
            answer = await self.run("ledger", "status", "--ledger", node["url"], kill_after=5)
            if answer.status == 0:
                load = os.getloadavg()[0]
                self.record.add("ledger", replica=node["name"], **answer.body, machine_load=load)
            await asyncio.sleep(1)

    @contextlib.asynccontextmanager
    async def watched(self) -> AsyncIterator[None]:
        """Records the cluster's health, and what each ledger replica calls final."""
        async with asyncio.TaskGroup() as tasks:
            watches = [self.watch_health(), *map(self.watch_replica, await self.nodes("ledger"))]
            watching = [tasks.create_task(watch) for watch in watches]
            yield
            for task in watching:
                task.cancel()
