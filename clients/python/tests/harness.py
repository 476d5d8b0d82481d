"""Real processes for the tests, and a link that loses answers."""

import json
import os
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

VEIL = os.environ.get("VEIL", str(Path(__file__).parents[3] / "target/release/veil"))
TOKEN = "a-token-for-the-tests-of-the-python-client"
MARKET = "ETH/USDC"
# A busy machine may make any call slow.
PATIENCE_SECONDS = 120


class Cluster:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.env = os.environ | {
            "VEIL_CLUSTER": "cluster",
            "VEIL_PASSPHRASE": "test",
            "VEIL_TOKEN": TOKEN,
        }

    def veil(self, line: str) -> Any:
        return json.loads(
            subprocess.check_output([VEIL, *line.split(), "--json"], cwd=self.root, env=self.env)
        )


class Daemon:
    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name, self.port = cluster, name, 0
        self.veil("new")
        self.veil("fund 100000 USDC 100 ETH 1000 T500")
        self.start()

    def veil(self, line: str) -> Any:
        return self.cluster.veil(f"wallet --wallet {self.name} {line}")

    def start(self) -> None:
        line = f"wallet --wallet {self.name} serve --trade-only --listen 127.0.0.1:{self.port}"
        self.process = subprocess.Popen(
            [VEIL, *line.split()],
            cwd=self.cluster.root,
            env=self.cluster.env,
            stdout=subprocess.PIPE,
        )
        assert self.process.stdout
        self.port = int(self.process.stdout.readline().rpartition(b":")[2])

    def kill(self) -> None:
        self.process.kill()
        self.process.communicate()

    def config(self, port: int | None = None, **more: Any) -> dict[str, Any]:
        urls = {"api": f"http://127.0.0.1:{port or self.port}"}
        return {
            "urls": urls,
            "token": TOKEN,
            "options": {"repeatFor": PATIENCE_SECONDS * 1000},
        } | more


class Link(socketserver.ThreadingTCPServer):
    """Passes every call on, but keeps back the answers to the next `losses` that are posted."""

    daemon_threads = True

    def __init__(self, target: int, losses: int) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.port, self.target, self.losses = self.server_address[1], target, losses

    def finish_request(self, request: Any, client_address: Any) -> None:
        is_deaf = threading.Event()
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.target)) as wallet:

            def answer() -> None:
                with suppress(OSError):
                    while (data := wallet.recv(1 << 16)) and not is_deaf.is_set():
                        request.sendall(data)

            answering = threading.Thread(target=answer, daemon=True)
            answering.start()
            while data := request.recv(1 << 16):
                if data.startswith(b"POST ") and self.losses:
                    self.losses -= 1
                    is_deaf.set()
                wallet.sendall(data)
            if is_deaf.is_set():
                answering.join()


@contextmanager
def lossy_link(daemon: Daemon, losses: int) -> Iterator[Link]:
    with Link(daemon.port, losses) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        try:
            yield link
        finally:
            link.shutdown()


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)
