"""Fails one thing at a time on a local cluster, and waits for it to recover before the next."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial

from cluster import Cluster

OUTAGE_SECONDS = 7
CALM_SECONDS = 8


@contextlib.contextmanager
def frozen(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def erase_memo(pid: int) -> None:
    for link in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if re.fullmatch("/dev/shm/veil-[0-9a-f]{32}", file := os.readlink(link)):
                os.unlink(file)


async def pause(cluster: Cluster, role: str, count: int = 1) -> None:
    with contextlib.ExitStack() as paused:
        for node in (await cluster.nodes(role))[:count]:
            paused.enter_context(frozen(node["pid"]))
        await asyncio.sleep(OUTAGE_SECONDS)


async def kill(cluster: Cluster, role: str, count: int = 1, wipe: bool = False) -> None:
    nodes = (await cluster.nodes(role))[:count]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    await asyncio.sleep(OUTAGE_SECONDS)
    for node in nodes:
        if wipe:
            shutil.rmtree(node["data_dir"])
        await cluster.must("cluster", "start", "--dir", cluster.dir, node["name"])


async def reorganize(cluster: Cluster) -> None:
    """Undoes three blocks, when they hold a batch if one comes within 15 blocks."""
    for _ in range(15 * cluster.block_seconds):
        ledger = await cluster.must("ledger", "status", "--cluster", cluster.dir)
        if ledger["included_batches"] > ledger["final_batches"]:
            break
        await asyncio.sleep(1)
    await cluster.must("ledger", "reorg", "--cluster", cluster.dir, "--depth", 3)
    cluster.record.add("reorg", batches=ledger["included_batches"] - ledger["final_batches"])


async def cut_power(cluster: Cluster, resume: Callable[[], Awaitable[None]]) -> None:
    """Kills every sequencer and erases its memo, which suspends all orders until their owners resume them."""
    for node in await cluster.nodes("sequencer"):
        erase_memo(node["pid"])
    await kill(cluster, "sequencer", count=3)
    await cluster.recovers()
    await resume()


async def inject(cluster: Cluster, resume: Callable[[], Awaitable[None]]) -> None:
    faults: dict[str, Callable[[], Awaitable[object]]] = {}
    # Markets are spread over both exchanges, and each of those has a leader.
    for role, leaders in (("sequencer", 1), ("exchange", 2), ("ledger", 1)):
        faults[f"kill the leading {role}"] = partial(kill, cluster, role, leaders)
        faults[f"pause the leading {role}"] = partial(pause, cluster, role, leaders)
    faults |= {
        "pause the posting builder": partial(pause, cluster, "builder"),
        "wipe the posting builder": partial(kill, cluster, "builder", wipe=True),
        "pause a gateway": partial(pause, cluster, "gateway"),
        "undo three blocks": partial(reorganize, cluster),
        "replace the receipt key": partial(
            cluster.must, "operator", "rotate-key", "receipt", "--cluster", cluster.dir
        ),
        "wipe the leading sequencer": partial(kill, cluster, "sequencer", wipe=True),
        "wipe both builders": partial(kill, cluster, "builder", count=2, wipe=True),
        "kill every sequencer": partial(cut_power, cluster, resume),
    }
    for name, fault in faults.items():
        await asyncio.sleep(CALM_SECONDS)
        print(name, flush=True)
        start = time.time()
        await fault()
        cluster.record.add("fault", name=name, start=start, end=time.time())
        if not await cluster.recovers():
            return
    await asyncio.sleep(CALM_SECONDS)
