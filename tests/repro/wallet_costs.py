"""What wallets download and use on a running cluster: wallet_costs.py CLUSTER LOAD_OUT WORK WAYS TRADER...

WAYS is any of operator,two,one. Each restore is compared with the load's balances.csv, and is kept in WORK."""

import csv
import shutil
import sys
from pathlib import Path

from lib import veil
from meter import Relay, timed, usage


def status(cluster):
    return veil("cluster", "status", "--dir", cluster, must=False).json


def expected(out, trader):
    return {
        r["asset"]: int(r["units"])
        for r in csv.DictReader(open(f"{out}/balances.csv"))
        if r["trader"] == str(trader) and int(r["units"])
    }


def phrase(out, trader):
    return next(
        r["phrase"]
        for r in csv.DictReader(open(f"{out}/phrases.csv"))
        if r["trader"] == str(trader)
    )


def measure(
    nodes, label, way, wallet, *args, stdin="", want=None, gateway=None, ledger=None, limit=300
):
    of = lambda role: [n for n in nodes if n["role"] == role]
    ledger, gateway = ledger or Relay(), gateway or Relay()
    flags = ["--ledger", ledger.urls(of("ledger")[:1] if way == "one" else of("ledger"))]
    flags += ["--gateway", gateway.urls(of("gateway"))] if way == "operator" else []
    spent = lambda: {
        role: [usage(n["pid"]) for n in of(role) if n["up"]]
        for role in ("ledger", "gateway", "sequencer")
    }
    before = spent()
    done = timed("wallet", *args, "--wallet", wallet, *flags, stdin=stdin, limit=limit)
    after = spent()
    grew = lambda role, key: sum(
        b[key] - a[key] for a, b in zip(before[role], after[role], strict=False)
    )
    held = {
        b["asset"]: int(b["units"]) for b in done["json"].get("balances", []) if int(b["units"])
    }
    right = (
        "" if want is None else " RIGHT" if held == want else f" WRONG {str(done['json'])[:300]}"
    )
    print(
        f"{label:28} {way:8} rc={done['code']} ledger {ledger.down / 1e6:8.3f} MB, gateway {gateway.down / 1e6:6.3f} MB, {done['wall']:6.2f} s, "
        f"{done['cpu']:5.2f} CPU-s, {done['mb']:4.0f} MB | ledgers {grew('ledger', 'cpu'):.2f} CPU-s read {grew('ledger', 'read'):.1f} MB, "
        f"gateways {grew('gateway', 'cpu'):.2f}, sequencers {grew('sequencer', 'cpu'):.2f}{right}"
        + (f" | {done['err'][-300:]!r}" if done["err"] else "")
        + (f" {done['json']['error']}" if "error" in done["json"] else ""),
        flush=True,
    )
    return done


if __name__ == "__main__":
    cluster, out, work, ways, *traders = sys.argv[1:]
    now = status(cluster)
    print({k: v for k, v in now.items() if k != "nodes"})
    for trader in traders:
        for way in ways.split(","):
            wallet = Path(work) / f"{Path(out).name}-{trader}-{way}"
            shutil.rmtree(wallet, ignore_errors=True), wallet.parent.mkdir(exist_ok=True)
            measure(
                now["nodes"],
                f"restore {out} {trader}",
                way,
                wallet,
                "restore",
                stdin=phrase(out, trader),
                want=expected(out, trader),
            )
            if way == ways.split(",")[0]:
                measure(
                    now["nodes"], "  balance", way, wallet, "balance", want=expected(out, trader)
                )
                done = measure(now["nodes"], "  history", way, wallet, "history")
                print(
                    "  rows:",
                    len(done["json"].get("history", [])),
                    "JSON bytes:",
                    done["size"],
                    "directory:",
                    sum(f.stat().st_size for f in wallet.rglob("*")),
                )
