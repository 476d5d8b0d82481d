#!/usr/bin/env python3
"""Measures `veil wallet serve` through its HTTP API, on a local cluster that it starts and stops.

Immediate orders arrive at random times, whatever the answers do, and each is timed from when it was
due. Every answer is checked, and so is the balance at the end. VEIL names the program to measure.
"""

import argparse
import asyncio
import gc
import http.client
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any, Self

VEIL = os.environ.get("VEIL", "target/release/veil")
# Each base asset, with its share of the orders.
BASES = {"T1": 70, "T2": 20, "T3": 7, "T4": 3}
PRICES = {"buy": "101", "sell": "99"}
MIDDLE = "100"
READS = ["/balance", "/history?last=20", "/orders", "/fills?limit=20", "/book?market=T1/T0"]
CONNECTIONS = 256
Json = dict[str, Any]


def veil(*args: object) -> Any:
    done = subprocess.run([VEIL, *map(str, args), "--json"], capture_output=True, check=False)
    if done.returncode:
        raise RuntimeError(f"{args}: {done.stderr.decode()}")
    return json.loads(done.stdout)


class Wallet:
    def __init__(self, work: Path, name: str) -> None:
        self.words = ["wallet", "--wallet", str(work / name), "--cluster", str(work / "cluster")]
        self("new")
        funds = [word for base in BASES for word in (10**9, base)]
        self("fund", *funds, 10**12, "T0", 10**5, "FEE")

    def __call__(self, *args: object) -> Any:
        return veil(*self.words, *args)


class Daemon:
    def __init__(self, wallet: Wallet) -> None:
        started = time.monotonic()
        words = [VEIL, *wallet.words, "serve", "--listen", "127.0.0.1:0", "--json"]
        self.child = subprocess.Popen(words, stdout=subprocess.PIPE)
        assert self.child.stdout
        served = json.loads(self.child.stdout.readline())
        self.port = int(served["url"].rsplit(":", 1)[1])
        self.authorization = f"Bearer {served['token']}"
        print(f"start: {time.monotonic() - started:.2f} s")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.child.terminate()
        self.child.wait()

    def call(self, path: str, body: Json | None = None) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self.port)
        headers = {"Authorization": self.authorization}
        connection.request("POST" if body else "GET", path, json.dumps(body), headers)
        return json.load(connection.getresponse())

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.child.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def peak_mb(self) -> float:
        status = Path(f"/proc/{self.child.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) * 1.024 / 1000


class Traffic:
    """The calls that wait for a connection, and what the others have come to."""

    def __init__(self, daemon: Daemon) -> None:
        self.headers = f"HTTP/1.1\r\nHost: localhost\r\nAuthorization: {daemon.authorization}\r\n"
        self.idle: list[Connection] = []
        self.waiting: deque[tuple[float, list[Json]]] = deque()
        self.bought: Counter[str] = Counter()
        self.outcomes: Counter[str] = Counter()
        self.times: list[float] = []

    async def offer(self, seconds: float, options: argparse.Namespace) -> None:
        batch = options.batch
        self.outcomes.clear()
        self.times.clear()
        due = time.monotonic()
        end = due + seconds
        while due < end:
            while due < min(end, time.monotonic()):
                self.waiting.append((due, [immediate_order(options.missing) for _ in range(batch)]))
                due += random.expovariate(options.rate / batch)
            self.send()
            await asyncio.sleep(0.0005)
        while len(self.idle) < CONNECTIONS:
            if time.monotonic() > end + 1 and self.waiting:
                self.outcomes["never sent"] += batch * len(self.waiting)
                self.waiting.clear()
            await asyncio.sleep(0.001)

    def send(self) -> None:
        while self.waiting and self.idle:
            connection = self.idle.pop()
            connection.due, connection.orders = self.waiting.popleft()
            calls = [{"place": order} for order in connection.orders]
            path = "/batch" if len(calls) > 1 else "/orders"
            body = json.dumps({"calls": calls} if len(calls) > 1 else connection.orders[0])
            request = f"POST {path} {self.headers}Content-Length: {len(body)}\r\n\r\n{body}"
            connection.transport.write(request.encode())

    def count(self, order: Json, answer: Json, due: float) -> None:
        self.times.append(time.monotonic() - due)
        if answer["outcome"] != "done":
            self.outcomes[f"{answer['outcome']}: {answer['error']['message'][:40]}"] += 1
            return
        filled = int(answer["filled"])
        assert all(fill["receipt"] for fill in answer["fills"]), answer
        assert bool(answer["fills"]) == bool(filled) and not answer["repeated"], answer
        self.bought[order["market"][:2]] += filled if order["side"] == "buy" else -filled
        expected = "0" if order["price"] == MIDDLE else order["amount"]
        self.outcomes["done" if answer["filled"] == expected else "filled otherwise"] += 1


class Connection(asyncio.Protocol):
    """A general HTTP client would take more CPU time than the daemon does."""

    transport: asyncio.Transport
    due: float
    orders: list[Json]

    def __init__(self, traffic: Traffic) -> None:
        self.traffic = traffic
        self.received = b""

    def data_received(self, data: bytes) -> None:
        self.received += data
        head, _, body = self.received.partition(b"\r\n\r\n")
        if not body or len(body) < int(head.split(b"content-length:")[1].split()[0]):
            return
        self.received = b""
        whole = json.loads(body)
        results = whole.get("results", [{"order": whole}] * len(self.orders))
        for order, result in zip(self.orders, results, strict=True):
            self.traffic.count(order, result.get("order") or result["failure"], self.due)
        self.traffic.idle.append(self)
        self.traffic.send()


def immediate_order(missing: float = 0) -> Json:
    (base,) = random.choices(list(BASES), list(BASES.values()))
    side = random.choice(["buy", "sell"])
    return {
        "request_id": f"{random.getrandbits(96):x}",
        "market": f"{base}/T0",
        "side": side,
        "amount": str(random.randint(1, 9)),
        "price": MIDDLE if random.random() < missing else PRICES[side],
        "ioc": True,
    }


def keep_reading(port: int, authorization: str, seconds: float) -> dict[str, list[float]]:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    times = defaultdict(list)
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for path in READS:
            started = time.monotonic()
            connection.request("GET", path, headers={"Authorization": authorization})
            response = connection.getresponse()
            response.read()
            label = path if response.status == 200 else f"{path} with status {response.status}"
            times[label].append(time.monotonic() - started)
            time.sleep(0.01)
    return times


def spread(times: list[float]) -> str:
    ranked = sorted(times)
    p50, p99 = (1000 * ranked[int(len(ranked) * part)] for part in (0.5, 0.99))
    return f"p50 {p50:.1f} ms, p99 {p99:.1f} ms"


async def trade(daemon: Daemon, options: argparse.Namespace) -> None:
    loop = asyncio.get_running_loop()
    traffic = Traffic(daemon)
    for _ in range(CONNECTIONS):
        made = partial(Connection, traffic)
        transport, connection = await loop.create_connection(made, "127.0.0.1", daemon.port)
        connection.transport = transport
        # The daemon closes a connection that has never shown the token.
        connection.orders = []
        transport.write(f"GET /markets {traffic.headers}\r\n".encode())
    with ProcessPoolExecutor(1) as reader:
        rounds = [("orders", options.seconds)] * options.rounds
        for label, seconds in [("warm-up", options.warm_up), *rounds]:
            reads = reader.submit(keep_reading, daemon.port, daemon.authorization, seconds)
            started = time.monotonic()
            used = daemon.cpu_seconds()
            await traffic.offer(seconds, options)
            done = traffic.outcomes["done"]
            rate = done / (time.monotonic() - started)
            each = (daemon.cpu_seconds() - used) * 1e6 / max(done, 1)
            print(f"{label}: {rate:.0f} done/s, {spread(traffic.times)}, {each:.0f} CPU-us each")
            print(f"  {dict(traffic.outcomes)}, peak {daemon.peak_mb():.0f} MB")
        for path, times in reads.result().items():
            print(f"  {path}: {spread(times)}")
    held = {funds["asset"]: funds["amount"] for funds in daemon.call("/balance")["balances"]}
    is_exact = all(Decimal(held[base]) == 10**9 + traffic.bought[base] for base in BASES)
    print(f"the balance {'equals' if is_exact else 'DIFFERS FROM'} the sum of the answers")


def timed(label: str, work: Callable[[], Any]) -> Any:
    started = time.monotonic()
    result = work()
    failure = f" ({result['error']['message']})" if "error" in result else ""
    print(f"  {label}: {1000 * (time.monotonic() - started):.0f} ms{failure}")
    return result


def rest(daemon: Daemon, number: int) -> Any:
    order = immediate_order() | {"side": "sell", "price": str(200 + number % 999), "ioc": False}
    return daemon.call("/orders", order)


def time_calls(daemon: Daemon, resting: int) -> None:
    with ThreadPoolExecutor(64) as callers:
        answers = partial(callers.map, partial(rest, daemon), range(resting))
        print(timed("resting", lambda: Counter(answer["outcome"] for answer in answers())))
    order = timed("POST /orders", partial(rest, daemon, 0))
    for path in [*READS, *READS[:2], "/quotes", f"/orders/{order['id']}"]:
        timed(f"GET {path}", partial(daemon.call, path))
    change = {"request_id": "replace", "id": order["id"], "price": "300"}
    order = timed("POST /replace", partial(daemon.call, "/replace", change))
    timed("POST /cancel", partial(daemon.call, "/cancel", {"request_id": "c", "id": order["id"]}))
    withdrawal = {"request_id": "withdraw", "amount": "1", "asset": "T1"}
    timed("POST /withdraw", partial(daemon.call, "/withdraw", withdrawal))


def time_commands(wallet: Wallet) -> None:
    for command in [
        "balance",
        "balance",
        "history --last 20",
        "orders",
        "book T1/T0",
        "buy 1 T1/T0 --price 101 --ioc",
        "sell 1 T1/T0 --price 500",
        "withdraw 1 T1",
        "cancel --all",
    ]:
        timed(f"veil wallet {command}", partial(wallet, *command.split()))


def confine_provers(cluster: Path, count: int) -> None:
    """Proving 5,000 fills a second takes over 40 cores, so on one machine they fall behind."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-count:]))
    for node in veil("cluster", "status", "--dir", cluster)["nodes"]:
        if node["role"] == "prover":
            subprocess.check_output(["taskset", "-apc", cores, str(node["pid"])])


def measure(work: Path, options: argparse.Namespace) -> None:
    with ThreadPoolExecutor() as owners:
        maker, taker = owners.map(partial(Wallet, work), ["maker", "taker"])
    for base in BASES:
        maker("sell", 10**8, f"{base}/T0", "--price", PRICES["buy"])
        maker("buy", 10**8, f"{base}/T0", "--price", PRICES["sell"])
    if options.prover_cores:
        confine_provers(work / "cluster", options.prover_cores)
    with Daemon(taker) as daemon:
        asyncio.run(trade(daemon, options))
        if options.resting is not None:
            time_calls(daemon, options.resting)
    with Daemon(taker) as daemon:
        print(f"  peak {daemon.peak_mb():.0f} MB")
    if options.resting is not None:
        time_commands(taker)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `cluster up`.")
    parser.add_argument("--rate", type=float, default=5000, help="orders a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--warm-up", type=float, default=3, help="seconds, reported apart")
    parser.add_argument("--batch", type=int, default=1, help="orders in each call")
    parser.add_argument("--missing", type=float, default=0, help="the share priced not to fill")
    parser.add_argument("--prover-cores", type=int, default=1, help="0 for veil-unproven")
    parser.add_argument("--resting", type=int, help="then rest so many, and time each command")
    options, flags = parser.parse_known_args()
    os.environ["VEIL_PASSPHRASE"] = "benchmark"
    # Its pauses would count as the daemon's.
    gc.disable()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as work, ExitStack() as cleanup:
        cluster = Path(work) / "cluster"
        cleanup.callback(veil, "cluster", "down", "--dir", cluster)
        veil("cluster", "up", "--dir", cluster, "--detach", *flags)
        measure(Path(work), options)


if __name__ == "__main__":
    main()
