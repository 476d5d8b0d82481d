"""What catching up costs the nodes, and whether a crowd sends a quiet wallet to the ledger: crowd.py CLUSTER LOAD_OUT WORK QUIET_TRADER [CASE...]"""

import collections
import json
import random
import shutil
import threading
import time

from client import *
from meter import usage
from wallet_costs import expected, measure, phrase, status

cluster, out, work, quiet, *cases = sys.argv[1:]
now = status(cluster)
nodes, batches = now["nodes"], now["batches"]["final"]
first = lambda role: Node(cluster, next(n for n in nodes if n["role"] == role))
gateway, ledger = first("gateway"), first("ledger")
by_batch = {}
for line in open(f"{out}/history.jsonl"):
    if receipt := json.loads(line).get("receipt"):
        by_batch.setdefault(receipt[2:18], bytes.fromhex(receipt)[21:49])
spent = list(by_batch.values())
some = lambda count: b"".join(field(1, n) for n in random.sample(spent, count))


def window():
    start = random.randrange(0, max(1, batches - 255))
    return field(1, start) + field(2, min(batches, start + 256))


ASKS = {
    "idle": (0, None),
    "find1": (4, lambda: gateway.call("FindSpends", some(1) + field(2, batches))),
    "find8": (8, lambda: gateway.call("FindSpends", some(8) + field(2, batches))),
    "find32": (48, lambda: gateway.call("FindSpends", some(32) + field(2, batches))),
    "leaves": (4, lambda: gateway.call("OpenLeaves", field(1, os.urandom(28)) + field(2, batches))),
    "lookup": (4, lambda: gateway.call("Lookup", some(1))),
    "lookups": (64, lambda: gateway.call("Lookup", some(32))),
    "blend": (2, lambda: ledger.call("GetBlend", window() + field(3, os.urandom(32)))),
    "paths": (
        2,
        lambda: ledger.call(
            "GetNotePaths", field(1, random.randrange(now["nullifiers"])) + field(2, batches)
        ),
    ),
    "inbox": (4, lambda: ledger.call("GetDeposits", field(1, os.urandom(32)) + field(3, batches))),
}
for case in cases or ASKS:
    (clients, ask), seen, stop = ASKS[case], collections.Counter(), threading.Event()

    def run():
        while not stop.is_set():
            try:
                ask()
                seen["ok"] += 1
            except grpc.RpcError as error:
                seen[error.details()[:60]] += 1
                time.sleep(0.05)

    threads = [threading.Thread(target=run) for _ in range(clients)]
    use = lambda: {
        n["name"]: usage(n["pid"]) for n in nodes if n["role"] in ("ledger", "gateway", "sequencer")
    }
    before, start = use(), time.time()
    [t.start() for t in threads], time.sleep(4)
    if clients > 8:
        shutil.rmtree(f"{work}/crowded", ignore_errors=True)
        measure(
            nodes,
            "  a quiet restore meanwhile",
            "operator",
            f"{work}/crowded",
            "restore",
            stdin=phrase(out, quiet),
            want=expected(out, quiet),
        )
        measure(nodes, "  its history", "operator", f"{work}/crowded", "history")
    time.sleep(max(0, start + 8 - time.time())), stop.set(), [t.join() for t in threads]
    after = use()
    grew = lambda key: {name: round(after[name][key] - before[name][key], 1) for name in after}
    print(
        f"{case}: {clients} clients from {start:.0f} for {time.time() - start:.1f} s: {dict(seen)}\n  CPU-s {grew('cpu')}\n  read MB { {k: v for k, v in grew('read').items() if v > 5} }",
        flush=True,
    )
    time.sleep(3)
