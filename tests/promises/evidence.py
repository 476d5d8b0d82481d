"""After the faults, asks the ledger what really happened, and adds that to the record."""

import asyncio
import csv
import hashlib
import time

import planted
from cluster import Cluster
from record import Event, first_seen, of_type
from traders import attempt

# The load tool checks all of its own receipts and traders. These samples check the tool.
LOAD_RECEIPT_STEP = 20
LOAD_TRADERS = 5
LOOKUPS = 4


def sample_receipts(trades: list[Event]) -> list[Event]:
    return [it | {"receipt": None} if n % LOAD_RECEIPT_STEP else it for n, it in enumerate(trades)]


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


async def gather_receipts(cluster: Cluster) -> None:
    record = cluster.record
    # A daemon's moves show their receipts only in its wallet's history.
    for name in [*(it["wallet"] for it in of_type(record.events, "funded")), "maker-1"]:
        history = await cluster.must(*cluster.wallet(name), "history", "--all")
        record.add("history", wallet=name, **history)
    loads = of_type(record.events, "load trades")
    sample = [it["receipt"] for load in loads for it in load["trades"] if it["receipt"]]
    receipts = [*first_seen(record.events), *sample]
    await asyncio.gather(*(look_up(cluster, receipts[n::LOOKUPS]) for n in range(LOOKUPS)))
    # Each replica's watch must see the last of those become final.
    await asyncio.sleep(cluster.block_seconds)


def blocks_in(export: bytes) -> bytes:
    """An empty frame ends an export, and a frame with a hash starts its refusals."""
    at = 9
    while (length := int.from_bytes(export[at : at + 4], "little")) not in (0, 32):
        at += 4 + length
    return export[:at]


async def compare_replicas(cluster: Cluster, replicas: list[Event]) -> None:
    exports = {}
    for node in replicas:
        file = cluster.out / f"{node['name']}.export"
        await cluster.must("ledger", "export", "--ledger", node["url"], "--out", file)
        exports[node["name"]] = blocks_in(file.read_bytes())
    shared = min(map(len, exports.values()))
    for name, export in exports.items():
        cluster.record.add("export", replica=name, hash=hashlib.sha256(export[:shared]).hexdigest())


async def gather_from_the_ledger(cluster: Cluster) -> None:
    record = cluster.record
    owners = of_type(record.events, "funded") + of_type(record.events, "left")
    phrases = {it["wallet"]: it["phrase"] for it in owners}
    for load in (it["name"] for it in of_type(record.events, "load")):
        with (cluster.out / load / "phrases.csv").open() as file:
            for row in list(csv.DictReader(file))[:LOAD_TRADERS]:
                phrases[f"load-{load}-{row['trader']}"] = row["phrase"]
        with (cluster.out / load / "balances.csv").open() as file:
            record.add("load balances", name=load, rows=list(csv.DictReader(file)))

    replicas = await cluster.nodes("ledger")
    ledgers = ",".join(node["url"] for node in replicas)
    for name, phrase in phrases.items():
        await restore(cluster, name, phrase, ledgers)
    await compare_replicas(cluster, replicas)
    export = cluster.out / f"{replicas[-1]['name']}.export"
    secrets = planted.SECRETS + [phrase.encode() for phrase in phrases.values()]
    for path in (export, cluster.dir):
        for result in planted.search(path, secrets):
            record.add("searched", **result)
    # An offer shows its terms, so a search that works finds them there.
    offer = next(cluster.out.glob("offer-*.json"))
    record.add("control", **next(planted.search(offer)))
    record.add("audit", report=(await cluster.run("audit", "--file", export)).body)
