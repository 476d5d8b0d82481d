"""Gives each host a network namespace on this machine, and delays the packets between them.

It uses TUN devices, as many kernels lack netem. It needs root.
"""

import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing import Process

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
# With large packets, a relay has few to carry.
MTU = 60_000
SITE_ROUND_TRIPS_MS = {(0, 1): 12, (0, 2): 18, (1, 2): 24}
INSIDE = "VEIL_BENCH_HAS_OWN_NETWORK"


def leave_the_real_network() -> None:
    """Runs this program again in a namespace of its own."""
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], os.environ | {INSIDE: "1"})


def site_of(host: str) -> str:
    return host.rpartition(".")[0]


@contextmanager
def delayed(
    hosts: list[str], round_trip_ms: float, has_sites: bool
) -> Iterator[dict[str, list[str]]]:
    """Yields the words that run a command on each host. This process is on the first."""

    def one_way_s(*ends: str) -> float:
        low, high = sorted(socket.inet_aton(end)[2] for end in ends)
        far = SITE_ROUND_TRIPS_MS.get((low, high)) if has_sites else None
        return (far or round_trip_ms) / 2000

    with ExitStack() as cleanup:
        devices, entries = {}, {}
        for number, host in enumerate(hosts):
            name = f"link{number}"
            devices[host] = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            request = struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI)
            fcntl.ioctl(devices[host], TUNSETIFF, request)
            entries[host] = move_to_new_namespace(name, cleanup) if number else []
            commands = (
                f"link set lo up\naddress add {host}/16 dev {name}\n"
                f"link set {name} mtu {MTU} txqueuelen 10000 up\n"
            )
            subprocess.run(
                [*entries[host], "ip", "-batch", "-"], input=commands, text=True, check=True
            )
        for host in hosts:
            routes = {socket.inet_aton(to): (devices[to], one_way_s(host, to)) for to in hosts}
            worker = Process(target=relay, args=(devices[host], routes), daemon=True)
            worker.start()
            cleanup.callback(worker.kill)
        yield entries


def move_to_new_namespace(device: str, cleanup: ExitStack) -> list[str]:
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec cat"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    cleanup.callback(holder.kill)
    assert holder.stdout and holder.stdout.readline(), "it has its namespace"
    subprocess.run(["ip", "link", "set", device, "netns", str(holder.pid)], check=True)
    return ["nsenter", "--net", "--target", str(holder.pid)]


def relay(source: int, routes: dict[bytes, tuple[int, float]]) -> None:
    """Carries what one host sends. Packets with the same delay stay in order."""
    queues = {delay: deque[tuple[float, int, bytes]]() for _, delay in routes.values()}
    while True:
        due = min((queue[0][0] for queue in queues.values() if queue), default=None)
        wait = None if due is None else max(0, due - time.monotonic())
        if select.select([source], [], [], wait)[0]:
            packet = os.read(source, MTU)
            if packet[0] >> 4 == 4 and (route := routes.get(packet[16:20])):
                device, delay = route
                queues[delay].append((time.monotonic() + delay, device, packet))
        now = time.monotonic()
        for queue in queues.values():
            while queue and queue[0][0] <= now:
                os.write(*queue.popleft()[1:])
