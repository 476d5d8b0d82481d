"""A fleet in its own network and mount namespaces. Each node has its own gid (marks its connections) and, if asked, its own ext4."""

import fcntl
import re
import struct
import tomllib
from concurrent.futures import ThreadPoolExecutor

from faulty import sh
from fleet import *

now = time.time


def isolate():
    if not os.environ.get("OWN_NETWORK"):
        os.execvpe(
            "unshare",
            ["unshare", "-n", "-m", sys.executable, *sys.argv],
            os.environ | {"OWN_NETWORK": "1"},
        )
    assert [n for _, n in socket.if_nameindex() if n.startswith(("eth", "en"))] == []
    sh("ip", "link", "set", "lo", "up")
    sh("ip", "link", "set", "lo", "mtu", 1500)


class Rig(Fleet):
    def __init__(self, scratch, disks=True, edit=lambda n, t: t):
        super().__init__(scratch)
        self.gid, self.disks, self.edit, self.frozen, self.mounted, self.rules = (
            {},
            disks,
            edit,
            set(),
            set(),
            {},
        )
        self.spawner = ThreadPoolExecutor(1)
        self.nft(
            "table ip t {\n chain o {\n type filter hook output priority 0\n }\n chain i {\n type filter hook input priority 0\n }\n}\n"
        )

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def data(self, n):
        return self.home(n) / "data"

    def deploy(self, *names):
        self.info = {
            n["name"]: n for n in tomllib.loads((self.dir / "cluster.toml").read_text())["nodes"]
        }
        for n in names:
            shutil.copytree(self.dir / n, self.home(n))
            p = self.home(n) / "node.toml"
            p.write_text(self.edit(n, p.read_text().replace("[prover]\n", "[prover]\nslots = 1\n")))
            self.gid[n] = g = 3000 + len(self.gid)
            self.nft(f"add rule ip t o ct state new meta skgid {g} ct mark set {g}\n")
            if self.disks and n.startswith(("led", "seq", "bui")):
                self.data(n).mkdir(exist_ok=True)
                sh("truncate", "-s", "4G", self.scratch / f"{n}.img")
                sh(
                    "mkfs.ext4",
                    "-q",
                    "-b",
                    4096,
                    "-m",
                    0,
                    "-J",
                    "size=8",
                    "-N",
                    8192,
                    self.scratch / f"{n}.img",
                )
                self.mount(n)
                (self.data(n) / "lost+found").rmdir()
        self.start(*names)

    def mount(self, n):
        sh("mount", "-o", "loop", self.scratch / f"{n}.img", self.data(n))
        self.mounted.add(n)

    def umount(self, n):
        sh("umount", self.data(n))
        self.mounted.discard(n)

    def start(self, *names):
        for n in names:
            with open(self.scratch / f"{n}.log", "a") as log:
                self.running[n] = self.spawner.submit(
                    subprocess.Popen,
                    [
                        "setpriv",
                        "--regid",
                        str(self.gid[n]),
                        "--clear-groups",
                        "--pdeathsig",
                        "KILL",
                        lib.VEIL,
                        "node",
                        "--config",
                        self.home(n) / "node.toml",
                    ],
                    env=ENV,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                ).result()
            self.children.append(self.running[n])

    def dead(self):
        return [n for n, p in self.running.items() if p.poll() is not None]

    def wipe(self, *names):
        for n in names:
            for p in self.data(n).iterdir():
                shutil.rmtree(p) if p.is_dir() else p.unlink()

    def freeze(self, n):
        assert n in self.mounted
        sh("fsfreeze", "--freeze", self.data(n))
        self.frozen.add(n)

    def thaw(self, n):
        sh("fsfreeze", "--unfreeze", self.data(n))
        self.frozen.discard(n)

    def yank(self, n):
        """The disk fails at once, and keeps nothing that was not synced."""
        assert n in self.mounted and os.path.ismount(self.data(n))
        fd = os.open(self.data(n), os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)

    def fill(self, n, leave=0):
        assert os.path.ismount(self.data(n))
        v = os.statvfs(self.data(n))
        with open(self.data(n) / "filler", "wb", buffering=0) as f:
            try:
                os.posix_fallocate(f.fileno(), 0, max(1, v.f_bavail * v.f_frsize - leave - 262144))
                f.seek(0, 2)
                f.writelines(bytes(4096) for _ in range(0 if leave else 2000))
            except OSError:
                pass

    def free(self, n):
        (self.data(n) / "filler").unlink()

    def addr(self, n):
        return (u := self.info[n].get("url")) and re.search(r"@(.*):(\d+)/", u).groups()

    def cut(self, these, those, how="both", what="drop"):
        """Packets from these to those (`out`), the other way (`in`), or both. `calls` resets what these open."""
        pairs = [(a, b) for a in these for b in those if a != b]
        pairs = (
            [(b, a) for a, b in pairs]
            if how in ("in", "called")
            else pairs + [(b, a) for a, b in pairs] * (how == "both")
        )
        rules = []
        for a, b in pairs:
            if x := self.addr(b):
                rules.append(
                    f"ct mark {self.gid[a]} ct direction original ip daddr {x[0]} tcp dport {x[1]} "
                    + ("reject with tcp reset" if how.startswith("call") else what)
                )
            if (x := self.addr(a)) and not how.startswith("call"):
                rules.append(
                    f"ct mark {self.gid[b]} ct direction reply ip saddr {x[0]} tcp sport {x[1]} {what}"
                )
        key = object()
        self.rules[key] = rules
        self.rewire()
        return key

    def heal(self, key):
        del self.rules[key]
        self.rewire()

    def rewire(self):
        self.nft(
            "flush chain ip t i\n"
            + "".join(f"add rule ip t i {r}\n" for rs in self.rules.values() for r in rs)
        )

    def metric(self, n, name):
        m = re.search(rf"^{name} (\S+)", self.http(n, "/metrics")[1], re.MULTILINE)
        return m and float(m[1])

    def who(self, roles, metric):
        return until(
            lambda: next(
                (n for r in roles for n in self.named(r) if self.metric(n, metric) == 1), None
            ),
            metric,
            30,
        )

    def lead(self, role):
        return self.who([role], "veil_replica_leader")

    def poster(self):
        return self.who(["builder"] if self.named("builder") else ["sequencer"], "veil_posting")


@contextmanager
def rig(*flags, block_time="1s", disks=True, edit=lambda n, t: t, **roles):
    with scratch_folder() as scratch:
        c = Rig(Path(scratch), disks, edit)
        try:
            c.init(
                "--block-time",
                block_time,
                "--proof-cost",
                "0s",
                *flags,
                **{"ledger": 3, "sequencer": 3, "gateway": 2, "prover": 2} | roles,
            )
            c.trading()
            yield c
        finally:
            for n in list(c.frozen):
                c.thaw(n)
            for p in c.children:
                p.kill()
                p.wait()
            for n in list(c.mounted):
                subprocess.run(["umount", "--lazy", c.data(n)])
