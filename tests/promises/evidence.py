"""After the faults, asks the ledger what really happened, and adds that to the record."""

import asyncio
import csv
import json
import time

from cluster import Cluster
from record import first_seen, of_type
from traders import attempt

# The load tool checks all of its own receipts and traders. These samples check the tool.
LOAD_RECEIPT_STEP = 20
LOAD_TRADERS = 5
LOOKUPS = 4


async def rerun_commands(cluster: Cluster) -> None:
    commands = [it for it in of_type(cluster.record.events, "command") if "exit_status" in it]
    requests = {it["request"]["id"]: it["request"] for it in commands}.values()

    async def rerun(wallet: str) -> None:
        for request in requests:
            if request["wallet"] == wallet:
                await attempt(cluster, request)

    await asyncio.gather(*map(rerun, {request["wallet"] for request in requests}))


async def look_up(cluster: Cluster, receipts: list[str]) -> None:
    deadline = time.time() + 60 * cluster.block_seconds
    for receipt in receipts:
        while True:
            answer = await cluster.run("receipt", "--cluster", cluster.dir, receipt)
            found = answer.body if answer.status == 0 else {"status": answer.errors}
            if found["status"] not in ("receipted", "overdue") or time.time() > deadline:
                break
            await asyncio.sleep(1)
        cluster.record.add("receipt", hex=receipt, **found)


async def restore(cluster: Cluster, name: str, phrase: str, ledgers: str) -> None:
    wallet = ["wallet", "--wallet", f"restored-{name}", "--ledger", ledgers]
    await cluster.must(*wallet, "restore", text=phrase)
    balance = await cluster.must(*wallet, "balance")
    history = await cluster.must(*wallet, "history", "--all")
    cluster.record.add("restored", wallet=name, balance=balance, **history)


async def search_for_planted(cluster: Cluster) -> None:
    export = cluster.out / "chain.bin"
    await cluster.must("ledger", "export", "--cluster", cluster.dir, "--out", export)
    secrets = [it["phrase"].encode() for it in of_type(cluster.record.events, "funded")]
    for planted in of_type(cluster.record.events, "planted"):
        units: int = planted["units"]
        secrets += [units.to_bytes(8, "little"), units.to_bytes(8, "big")]
        secrets += [str(units).encode(), planted["amount"].encode()]
    for path in [export, *cluster.dir.glob("*/*.log")]:
        content = path.read_bytes()
        found = [secret.hex() for secret in secrets if secret in content]
        cluster.record.add("searched", file=str(path.relative_to(cluster.out)), found=found)


async def gather(cluster: Cluster) -> None:
    record, load = cluster.record, cluster.out / "load"
    phrases = {it["wallet"]: it["phrase"] for it in of_type(record.events, "funded")}
    await rerun_commands(cluster)
    # A daemon's moves show their receipts only in its wallet's history.
    for name in [*phrases, "maker-1"]:
        history = await cluster.must(*cluster.wallet(name), "history", "--all")
        record.add("history", wallet=name, **history)

    trades = [json.loads(line) for line in (load / "history.jsonl").read_text().splitlines()]
    sample = [it["receipt"] for it in trades if it["outcome"] == "receipt"][::LOAD_RECEIPT_STEP]
    record.add("load trades", trades=[it | {"receipt": None} for it in trades])
    receipts = [*first_seen(record.events), *sample]
    await asyncio.gather(*(look_up(cluster, receipts[n::LOOKUPS]) for n in range(LOOKUPS)))

    with (load / "phrases.csv").open() as file:
        for row in list(csv.DictReader(file))[:LOAD_TRADERS]:
            phrases[f"load-{row['trader']}"] = row["phrase"]
    with (load / "balances.csv").open() as file:
        record.add("load balances", rows=list(csv.DictReader(file)))

    nodes = (await cluster.status())["nodes"]
    ledgers = ",".join(node["url"] for node in nodes if node["role"] == "ledger")
    for node in nodes:
        if node["role"] != "ledger":
            await cluster.must("cluster", "stop", "--dir", cluster.dir, node["name"])
    for name, phrase in phrases.items():
        await restore(cluster, name, phrase, ledgers)
    await search_for_planted(cluster)
    record.add("audit", report=(await cluster.run("audit", "--file", "chain.bin")).body)
