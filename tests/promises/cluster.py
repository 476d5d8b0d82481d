"""Runs the program, and one cluster of it on loopback."""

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

from record import Event, Recorder

RECOVERY_SECONDS = 180


@dataclass
class Answer:
    status: int
    body: Any
    errors: str


class Cluster:
    def __init__(self, program: Path, out: Path, block_seconds: int) -> None:
        self.program = program
        self.out = out
        self.dir = out / "cluster"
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
        shape = "--sequencers 3 --builders 2 --exchange-members 3 --provers 1 --prover-slots 3"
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

    async def recovers(self) -> bool:
        """Waits until every node is ready, and trades are taken."""
        deadline = time.time() + RECOVERY_SECONDS
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(5)) as http:
            while time.time() < deadline:
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    status = await self.status()
                    for node in status["nodes"]:
                        async with http.get(node["monitor"] + "ready", raise_for_status=True):
                            pass
                    if status["accepting"]:
                        return True
                await asyncio.sleep(1)
        return False

    async def watch_ledger(self) -> None:
        while True:
            answer = await self.run("ledger", "status", "--cluster", self.dir, kill_after=5)
            if answer.status == 0:
                self.record.add("ledger", **answer.body, machine_load=os.getloadavg()[0])
            await asyncio.sleep(1)
