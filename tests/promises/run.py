"""Checks the promises from outside: trades through faults, and holds the record against each.

    python tests/promises/run.py target/release/veil OUT

This starts a cluster in the new folder OUT, breaks it, judges the record and stops the cluster.
It takes about ten minutes and six cores.

With `--cluster DIR` it only trades and records, on a cluster that has two exchanges and no other
clients. Break that cluster yourself once `OUT/started` exists, and then judge it with `report.py`.
"""

import argparse
import asyncio
import contextlib
import json
import signal
import sys
import time
from pathlib import Path

import evidence
import faults
import makers
import report
from cluster import Cluster
from traders import Book, Leavers, Pair, Sleeper

# For all but the trading itself.
LONGEST_WAIT_SECONDS = 1240
LOADS = ("swaps", "orders")


async def load(cluster: Cluster, name: str, rate: int, options: argparse.Namespace) -> None:
    traffic = f"--rate {rate} --traders {5 * rate} --seconds {options.seconds}"
    if name == "orders":
        traffic += " --through exchange"
    words = f"load --out {name} {traffic} --seed {options.seed} --patience 5m".split()
    longest = options.seconds + LONGEST_WAIT_SECONDS
    answer = await cluster.run(*words, "--cluster", cluster.dir, kill_after=longest)
    cluster.record.add(
        "load", name=name, exit_status=answer.status, summary=answer.body, errors=answer.errors
    )
    folder = cluster.out / name
    if not (folder / "history.jsonl").exists():
        raise RuntimeError(f"the load of {name} wrote no history: {answer}")
    trades = [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
    started = int((folder / "started").read_text()) / 1000
    sampled = evidence.sample_receipts(trades)
    cluster.record.add("load trades", name=name, started=started, trades=sampled)


async def trade_through_faults(cluster: Cluster, options: argparse.Namespace) -> None:
    seed: int = options.seed
    pairs = [Pair(cluster, token, seed) for token in ("T900", "T901", "T902")]
    book = Book(cluster, "T910", seed)
    sleeper = Sleeper(cluster, "T911", seed)
    bots = [makers.Maker(cluster, name, seed + 2 * n) for n, name in enumerate(makers.MARKETS)]
    async with asyncio.TaskGroup() as tasks:
        await asyncio.gather(
            makers.fund(cluster), *(each.fund() for each in (book, sleeper, *pairs))
        )
        tasks.create_task(load(cluster, "swaps", options.swaps, options))
        tasks.create_task(load(cluster, "orders", options.orders, options))
        while not all((cluster.out / name / "started").exists() for name in LOADS):
            await asyncio.sleep(0.5)
        clients = [
            makers.Taker(cluster, seed).trade(),
            book.trade(),
            Leavers(cluster, "T920", seed).trade(),
            *(it.trade() for it in pairs),
            *(it.trade() for it in bots),
        ]
        trading = [tasks.create_task(client) for client in clients]
        (cluster.out / "started").write_text(f"{time.time() * 1000:.0f}\n")
        if options.cluster:
            await asyncio.sleep(options.seconds)
        else:
            await faults.inject(cluster, sleeper.wake)
        cluster.stopping.set()
        await asyncio.wait(trading)
        print("waiting for the ledger", flush=True)
        await asyncio.gather(*(bot.reconcile() for bot in bots))
        await evidence.rerun_commands(cluster)


async def run(cluster: Cluster, options: argparse.Namespace) -> None:
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    async with (
        contextlib.nullcontext() if options.cluster else cluster.running(),
        asyncio.timeout(options.seconds + LONGEST_WAIT_SECONDS),
    ):
        if not await cluster.recovers():
            raise RuntimeError(f"the cluster is not ready: {await cluster.status()}")
        cluster.record.add("start", block_seconds=cluster.block_seconds, seed=options.seed)
        async with cluster.watched():
            await trade_through_faults(cluster, options)
            await evidence.gather_receipts(cluster)
        if not options.cluster:
            await cluster.stop_all_but_the_ledger()
        await evidence.gather_from_the_ledger(cluster)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the veil program")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--cluster", type=Path, help="the directory of a running cluster")
    parser.add_argument("--block-seconds", type=int, default=4, help="the cluster's block time")
    parser.add_argument("--seconds", type=int, default=290, help="how long the loads last")
    parser.add_argument("--swaps", type=int, default=20, help="direct swaps a second")
    parser.add_argument("--orders", type=int, default=10, help="trades a second, as orders")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    out = options.out.resolve()
    directory = options.cluster.resolve() if options.cluster else out / "cluster"
    cluster = Cluster(options.program.resolve(), out, directory, options.block_seconds)
    asyncio.run(run(cluster, options))
    return 0 if options.cluster else report.judge(cluster.record.events)


if __name__ == "__main__":
    sys.exit(main())
