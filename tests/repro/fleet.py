"""A cluster as docs/deployment.md makes it: `cluster init`, then one `veil node` for each folder, each on its own loopback address."""

import random
import urllib.error
import urllib.request

import lib
from lib import *
from lib import signal_child

OLD = os.environ.get("VEIL_OLD")
CONTROL = "control" in sys.argv[1:]
# Which of these a receipt gets depends on how much of a busy machine its prover is given.
SETTLED = ("final", "late")
STARTED = time.monotonic()


def say(*what):
    print(f"[{time.monotonic() - STARTED:6.1f}]", *what, flush=True)


def use(program):
    """Makes `program` the one that commands, wallets and new nodes run."""
    lib.VEIL = program


class Fleet(Cluster):
    """`dir` is the operator's own directory, and `home(name)` is a node's folder on its host."""

    def __init__(self, scratch):
        super().__init__(scratch, ())
        self.net, self.hosts, self.running = (
            f"127.{random.randrange(130, 250)}.{random.randrange(250)}.",
            0,
            {},
        )

    def host(self):
        self.hosts += 1
        return f"{self.net}{self.hosts}"

    def hosts_file(self, **roles):
        lines = [
            f"exchange {' '.join(self.host() for _ in range(count))}"
            if role == "exchange"
            else "\n".join(f"{role} {self.host()}" for _ in range(count))
            for role, count in roles.items()
            if count
        ]
        path = self.scratch / f"hosts-{self.hosts}.txt"
        path.write_text("\n".join(lines) + "\n")
        return path

    def init(self, *flags, **roles):
        made = veil(
            "cluster", "init", "--hosts", self.hosts_file(**roles), "--out", self.dir, *flags
        )
        self.deploy(*(node["name"] for node in made["nodes"]))

    def add(self, **roles):
        names = [
            node["name"]
            for node in veil(
                "cluster", "add", "--dir", self.dir, "--hosts", self.hosts_file(**roles)
            )["nodes"]
        ]
        self.deploy(*names)
        return names

    def upgrade_folders(self):
        """The changelog's step for a stopped cluster of 0.4.0 or earlier."""
        veil("cluster", "upgrade", "--dir", self.dir)
        for role, file in (
            ("sequencer", "exchanges.bin"),
            ("exchange", "node.toml"),
            ("prover", "node.toml"),
        ):
            for name in self.named(role):
                shutil.copy(self.dir / name / file, self.home(name))

    def start_rules(self):
        """Starts the latest rules, once the sequencers are up. Under old rules they take no trades."""

        def is_up():
            status = self.status()
            return status.get("accepting") or "operator upgrade" in (status.get("refusing") or "")

        until(is_up, "leading sequencer", 90, 0.3)
        self.operator("upgrade")
        self.accepting()

    def home(self, name):
        return self.scratch / "hosts" / name

    def deploy(self, *names):
        for name in names:
            shutil.copytree(self.dir / name, self.home(name))
            self.start(name)

    def start(self, *names, env=None):
        for name in names:
            with open(self.scratch / f"{name}.log", "a") as log:
                self.running[name] = subprocess.Popen(
                    [lib.VEIL, "node", "--config", self.home(name) / "node.toml"],
                    env=ENV | (env or {}),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
            self.children.append(self.running[name])

    def stop(self, *names, how=signal.SIGTERM):
        for name in names:
            signal_child(self.running[name], how)
        for name in names:
            self.running[name].wait(30)

    def kill(self, *names):
        self.stop(*names, how=signal.SIGKILL)

    def cut_power(self, *names):
        """Kills the nodes, and erases the memos that they keep in their machines' memory."""
        with erasing_memos(self.running[name].pid for name in names):
            self.kill(*names)

    def signal(self, how, *names):
        for name in names:
            signal_child(self.running[name], how)

    def named(self, role):
        return [name for name in self.running if name.startswith(role)]

    def log(self, name):
        return (self.scratch / f"{name}.log").read_text()

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.home(name) / "data")

    def erase_evidence(self, gateway):
        """Deletes the files with which a gateway could show the sequencers that they have gone back."""
        for file in "keys/last-receipt", "data/signed-block":
            (self.home(gateway) / file).unlink(missing_ok=True)

    def reset_witnesses(self):
        """Restarts the gateways and exchanges with nothing that shows how far the sequencers had come."""
        witnesses = [*self.named("gateway"), *self.named("exchange")]
        self.kill(*witnesses)
        for gateway in self.named("gateway"):
            self.erase_evidence(gateway)
        self.start(*witnesses)

    def http(self, name, path):
        text = (self.home(name) / "node.toml").read_text()
        address = text.split(".monitor]")[1].split('listen = "')[1].split('"')[0]
        try:
            reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{address}{path}", timeout=2
            )
        except urllib.error.HTTPError as error:
            reply = error
        except OSError as error:
            return 0, str(error)
        return reply.status, reply.read().decode()

    def ready(self, *names, seconds=60):
        for name in names:
            until(lambda: self.http(name, "/ready")[0] == 200, f"/ready of {name}", seconds)

    def back_up(self, name, label="backup"):
        """The three steps of docs/backups.md."""
        self.ready(*self.named(name.split("-")[0]))
        self.stop(name)
        subprocess.run(
            ["cp", "-a", self.home(name) / "data", self.scratch / f"{label}-{name}"], check=True
        )
        self.start(name)
        self.ready(name)

    def restore(self, name, label="backup"):
        self.wipe(name)
        subprocess.run(
            ["cp", "-a", self.scratch / f"{label}-{name}", self.home(name) / "data"], check=True
        )

    def trading(self, seconds=90):
        until(
            lambda: (status := self.status()).get("trading", status.get("accepting")),
            "trading",
            seconds,
            0.3,
        )

    def quiet(self, *wallets):
        """Waits until all that `wallets` did, and every sealed batch, is final."""
        self.settle(*wallets)
        until(lambda: len(set(self.status()["batches"].values())) == 1, "final batches", 120, 0.5)

    def rebuild(self, *flags, **options):
        return veil("cluster", "rebuild", "--dir", self.dir, *flags, must=False, **options)

    def lose_sequencer(self):
        """Rebuilds the only sequencer from nothing, which gives up each receipt that has not been posted."""
        self.cut_power("sequencer-0")
        self.wipe("sequencer-0")
        self.start("sequencer-0")
        until(lambda: self.rebuild("--yes").json.get("rebuilt"), "rebuild", 120, 1)
        self.trading()

    def require_broken(self, receipt):
        if (status := veil("receipt", "--cluster", self.dir, receipt)["status"]) != "broken":
            raise Broken(f"the receipt is {status}")


@contextmanager
def fleet(*flags, block_time="1s", **roles):
    with scratch_folder() as scratch:
        running = Fleet(Path(scratch))
        try:
            running.init(
                "--block-time",
                block_time,
                "--proof-cost",
                "0s",
                *flags,
                **{"ledger": 1, "sequencer": 3, "gateway": 1, "prover": 1} | roles,
            )
            running.trading()
            yield running
        finally:
            for child in running.children:
                child.kill()
                child.wait()


def trust_disk(cluster, name):
    """Gives the order to a replica that has just been started, and so may not answer yet."""
    order = ("cluster", "trust-disk", "--dir", cluster.dir, name, "--yes")
    until(lambda: veil(*order, must=False).code == 0, f"trust in the disk of {name}")


def rows(wallet):
    """The wallet's withdrawals and trades."""
    return [
        (row["kind"], row["gave_amount"], row["status"])
        for row in wallet("history")["history"]
        if row["kind"] in ("withdrawal", "trade")
    ]
