"""Meters for the stress scripts: a relay that counts, paces and cuts, and a process's CPU, memory and reads."""

import json
import os
import socket
import subprocess
import tempfile
import threading
import time

from lib import ENV, VEIL


class Relay:
    """Relays to a cluster's own nodes. `rate` paces bytes a second; after `stop_after` bytes it goes silent or resets."""

    def __init__(self, rate=None, stop_after=None, reset=False):
        self.down = self.up = 0
        self.rate, self.stop_after, self.reset = rate, stop_after, reset
        self.lock = threading.Lock()

    def url(self, url):
        port = int(url.split(":")[2].split("/")[0])
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.serve, args=(listener, port), daemon=True).start()
        return url.replace(f":{port}/", f":{listener.getsockname()[1]}/")

    def urls(self, nodes):
        return ",".join(self.url(node["url"]) for node in nodes)

    def serve(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, downward):
        try:
            while data := source.recv(2048 if self.rate or self.stop_after else 1 << 18):
                if downward and self.stop_after is not None and self.down >= self.stop_after:
                    if self.reset:
                        source.shutdown(socket.SHUT_RDWR), sink.shutdown(socket.SHUT_RDWR)
                        return
                    time.sleep(3600)
                if downward:
                    with self.lock:
                        self.down += len(data)
                        time.sleep(len(data) / self.rate) if self.rate else None
                else:
                    self.up += len(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            sink.close()


def usage(pid):
    """CPU-seconds, resident and anonymous MB, and MB read through files."""
    stat = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    status = dict(line.split(":", 1) for line in open(f"/proc/{pid}/status"))
    io = dict(line.split(": ") for line in open(f"/proc/{pid}/io"))
    mb = lambda key: int(status[key].split()[0]) / 1024
    return {
        "cpu": (int(stat[11]) + int(stat[12])) / 100,
        "rss": mb("VmRSS"),
        "anon": mb("RssAnon"),
        "peak": mb("VmHWM"),
        "read": int(io["rchar"]) / 1e6,
        "disk": int(io["read_bytes"]) / 1e6,
    }


def timed(*args, stdin="", limit=300):
    """Runs one command, and returns its code, JSON, standard error, wall time, CPU time and peak MB."""
    with (
        tempfile.TemporaryFile() as out,
        tempfile.TemporaryFile() as err,
        tempfile.NamedTemporaryFile("r") as peak,
    ):
        start = time.monotonic()
        child = subprocess.Popen(
            ["/usr/bin/time", "-o", peak.name, "-f", "%M", VEIL, "--json", *map(str, args)],
            start_new_session=True,
            env=ENV,
            stdin=subprocess.PIPE,
            stdout=out,
            stderr=err,
        )
        child.stdin.write(stdin.encode()), child.stdin.close()
        timer = threading.Timer(limit, os.killpg, (child.pid, 9))
        timer.start()
        _, code, used = os.wait4(child.pid, 0)
        timer.cancel()
        wall = time.monotonic() - start
        out.seek(0), err.seek(0)
        text = out.read()
        try:
            said = json.loads(text)
        except ValueError:
            said = {}
        return {
            "code": os.waitstatus_to_exitcode(code),
            "json": said,
            "size": len(text),
            "err": err.read().decode().strip(),
            "wall": wall,
            "cpu": used.ru_utime + used.ru_stime,
            "mb": int((["0"] + peak.read().split())[-1]) / 1024,
        }
