"""SeaweedFS on loopback, and a proxy in front of it. `weed` must be on the PATH, or named by WEED."""

from ops_site import *

KEY_ID, SECRET = "test", "only-for-this-test"


def settings(port):
    return {
        "AWS_ENDPOINT": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "NO_PROXY": "127.0.0.1",
    }


def start_s3(c):
    """Returns the port of a server that has the one bucket `backups`."""
    folder = c.scratch / "s3"
    folder.mkdir()
    credentials = [{"accessKey": KEY_ID, "secretKey": SECRET}]
    user = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    line = [os.environ.get("WEED", "weed"), "server", "-s3", "-s3.config=users.json", "-dir=."]
    line += ["-s3.port.iceberg=0", "-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false"]
    line += ["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"]
    line += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    ports = [free_address().split(":")[1] for _ in range(8)]
    for at, part in enumerate(["s3", "master", "volume", "filer"]):
        line += [f"-{part}.port={ports[2 * at]}", f"-{part}.port.grpc={ports[2 * at + 1]}"]
    with open(folder / "log", "w") as log:
        c.children.append(subprocess.Popen(line, cwd=folder, stdout=log, stderr=log))
    curl = ["curl", "-fsX", "PUT", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    curl += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-u", f"{KEY_ID}:{SECRET}"]
    curl += [f"http://127.0.0.1:{ports[0]}/backups"]
    until(lambda: subprocess.run(curl, capture_output=True).returncode == 0, "bucket", 90, 0.5)
    return int(ports[0])


class Uplink:
    """A TCP proxy. All connections share `bits_per_second` towards the server. It closes a connection in place of the answer to the next `lost_answers` puts of a manifest, or leaves it silent if `loss` is "hung". It never answers the next `hung_answers` puts of a piece of over 128 KiB. It refuses to get the objects in `archived`, as Amazon does."""

    def __init__(self, port, bits_per_second=None):
        self.target, self.rate, self.lost_answers = port, bits_per_second, 0
        self.archived, self.hung_answers, self.loss = set(), 0, "closed"
        self.sent, self.turn, self.free_at = 0, threading.Lock(), 0
        self.server = socket.create_server(("127.0.0.1", 0))
        self.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.port = self.server.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.server.accept()
            far, doomed = socket.create_connection(("127.0.0.1", self.target)), []
            for way in (near, far, True, doomed), (far, near, False, doomed):
                threading.Thread(target=self.copy, args=way, daemon=True).start()

    def copy(self, source, sink, is_up, doomed):
        try:
            while data := source.recv(1 << 15):
                if not is_up and doomed == ["hung"]:
                    continue
                if not is_up and doomed:
                    break
                put = is_up and re.match(rb"(?is)PUT \S*/piece-.*?content-length: (\d+)", data)
                if put and int(put[1]) > 128 << 10 and self.hung_answers:
                    self.hung_answers -= 1
                    doomed.append("hung")
                wanted = is_up and re.match(rb"GET \S*/(piece-\S+) ", data)
                if wanted and wanted[1].decode() in self.archived:
                    source.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
                    continue
                if is_up and self.lost_answers and re.match(rb"PUT \S*/manifest-", data):
                    self.lost_answers -= 1
                    doomed.append(self.loss)
                if is_up and self.rate:
                    with self.turn:
                        self.sent += len(data)
                        due = self.free_at = (
                            max(self.free_at, time.monotonic()) + 8 * len(data) / self.rate
                        )
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
