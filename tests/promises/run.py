"""Checks the promises from outside: trades through faults, and holds the record against each.

    python tests/promises/run.py target/release/veil OUT

It takes about ten minutes and five cores, and leaves its cluster, stopped, in the new folder OUT.
`report.py OUT/record.jsonl` judges a record again.
"""

import argparse
import asyncio
import signal
import sys
from pathlib import Path

import evidence
import faults
import makers
import report
from cluster import Cluster
from traders import Pair

LONGEST_RUN_SECONDS = 1500


async def load(cluster: Cluster, seed: int) -> None:
    traffic = f"--rate 20 --traders 100 --seconds 260 --seed {seed} --patience 5m"
    answer = await cluster.run("load", "--cluster", cluster.dir, "--out", "load", *traffic.split())
    cluster.record.add("load", exit_status=answer.status, summary=answer.body, errors=answer.errors)


async def trade_through_faults(cluster: Cluster, seed: int) -> None:
    pairs = [Pair(cluster, token, seed) for token in ("T900", "T901", "T902")]
    bots = [makers.Maker(cluster, name, seed + 2 * n) for n, name in enumerate(makers.MARKETS)]
    async with asyncio.TaskGroup() as tasks:
        loading = tasks.create_task(load(cluster, seed))
        await asyncio.gather(makers.fund(cluster), *(pair.fund() for pair in pairs))
        while not (cluster.out / "load/started").exists() and not loading.done():
            await asyncio.sleep(0.5)
        clients = [
            makers.take(cluster),
            *(it.trade() for it in pairs),
            *(it.trade() for it in bots),
        ]
        trading = [tasks.create_task(client) for client in clients]
        await faults.inject(cluster)
        cluster.stopping.set()
        await asyncio.wait(trading)
        print("waiting for the ledger", flush=True)
        await asyncio.gather(*(bot.reconcile() for bot in bots))


async def run(cluster: Cluster, seed: int) -> None:
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    async with cluster.running(), asyncio.timeout(LONGEST_RUN_SECONDS):
        cluster.record.add("start", block_seconds=cluster.block_seconds, seed=seed)
        watching = asyncio.create_task(cluster.watch_ledger())
        await trade_through_faults(cluster, seed)
        await evidence.gather(cluster)
        watching.cancel()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the veil program")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--block-seconds", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    cluster = Cluster(options.program.resolve(), options.out.resolve(), options.block_seconds)
    asyncio.run(run(cluster, options.seed))
    return report.judge(cluster.record.events)


if __name__ == "__main__":
    sys.exit(main())
