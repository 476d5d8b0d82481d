"""An S3 server on loopback, and a proxy before it that can fail. `weed` must be on the path."""

import http.server

from lib import *

KEY_ID, SECRET = "test", "only-for-this-test"


def start_s3(c):
    """Returns the port of a server that has the bucket `backups`."""
    folder = c.scratch / "s3"
    folder.mkdir()
    user = {
        "name": "test",
        "credentials": [{"accessKey": KEY_ID, "secretKey": SECRET}],
        "actions": ["Admin"],
    }
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    line = [
        "weed",
        "server",
        "-s3",
        "-s3.config=users.json",
        "-s3.port.iceberg=0",
        "-dir=.",
        "-ip=127.0.0.1",
        "-master.peers=none",
        "-master.telemetry=false",
        "-master.volumeSizeLimitMB=64",
        "-volume.max=32",
        "-volume.minFreeSpace=0",
        "-filer.localSocket=filer.sock",
        "-s3.localSocket=s3.sock",
    ]
    ports = {
        f"{part}.port{kind}": free_address().split(":")[1]
        for part in ("s3", "master", "volume", "filer")
        for kind in ("", ".grpc")
    }
    line += [f"-{name}={port}" for name, port in ports.items()]
    c.children.append(
        subprocess.Popen(line, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    create = ["curl", "-fsX", "PUT", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    create += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-u", f"{KEY_ID}:{SECRET}"]
    create += [f"http://127.0.0.1:{ports['s3.port']}/backups"]
    until(
        lambda: subprocess.run(create, capture_output=True).returncode == 0, "the bucket", 90, 0.5
    )
    return int(ports["s3.port"])


class Proxy(http.server.ThreadingHTTPServer):
    """`fault(method, path)` gives None, "refuse" for a 503 in place of the call, or "fail" for a 500 after it."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), Passer)
        self.target, self.fault = port, lambda method, path: None
        threading.Thread(target=self.serve_forever, daemon=True).start()
        for name in [name for name in ENV if name.startswith("AWS_")]:
            del ENV[name]
        ENV.update(
            AWS_ENDPOINT=f"http://127.0.0.1:{self.server_address[1]}",
            AWS_ACCESS_KEY_ID=KEY_ID,
            AWS_SECRET_ACCESS_KEY=SECRET,
            AWS_REGION="us-east-1",
            NO_PROXY="127.0.0.1",
        )

    def handle_error(self, *_):
        pass


class Passer(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.fault(self.command, self.path)
        status, headers, text = 503, [], b""
        if fault != "refuse":
            link = http.client.HTTPConnection("127.0.0.1", self.server.target, timeout=60)
            link.request(self.command, self.path, body, dict(self.headers))
            reply = link.getresponse()
            status, headers, text = reply.status, reply.getheaders(), reply.read()
            link.close()
        if fault == "fail":
            status, headers, text = 500, [], b""
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


def follow(c, place, *flags, program=None):
    log = c.scratch / f"follow-{len(c.children)}.log"
    with open(log, "w") as file:
        line = [
            program or VEIL,
            "cluster",
            "backup",
            "--dir",
            c.dir,
            "--to",
            place,
            "--follow",
            *flags,
        ]
        child = subprocess.Popen(line, env=ENV, stdout=file, stderr=file)
    c.children.append(child)
    child.log = log
    until(lambda: "Following" in log.read_text() or child.poll() is not None, "a first backup")
    if child.poll() is not None:
        raise Broken(f"the backup ended: {log.read_text()[-300:]}")
    return child


def lose_all_but_keys(c):
    c.down()
    for entry in c.dir.iterdir():
        if entry.name != "keys":
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
