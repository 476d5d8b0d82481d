"""A replicated cluster of VEIL_OLD (0.6.0) rolls to this release, back, and forward again, and then goes through the changelog's steps, while
daemons swap, pay, order, quote and withdraw, `veil load` swaps, and a backup follows. No call may stay unknown, trading may not pause for long,
and every wallet must hold what the answers add up to: in its folder, from its phrase, and after a restore of the first and of the last backup.
With `kill`, nodes are killed in place of stopped. In the control every node and wallet runs this release throughout."""

import collections

from fleet import *
from patient import is_turned_down

NEW = lib.VEIL
BEFORE = NEW if CONTROL else OLD
HOW = signal.SIGKILL if "kill" in sys.argv[1:] else signal.SIGTERM
ROLES = {"ledger": 3, "sequencer": 3, "builder": 2, "gateway": 2, "prover": 2, "exchange": 3}
FUNDS = {"USDC": 100000, "ETH": 10000, "BTC": 10000}
LONGEST_PAUSE = 20
Answer = collections.namedtuple("Answer", "step path outcome tries seconds at message")


class Trader:
    """A wallet with its daemon, and what its answers say that it holds."""

    def __init__(self, wallet):
        self.wallet, self.daemon, self.program = wallet, Daemon(wallet), lib.VEIL
        self.model, self.withdrawn = collections.Counter(FUNDS), 0

    def upgrade(self):
        if self.program != NEW:
            self.daemon.child.terminate(), self.daemon.child.wait(60)
            self.daemon, self.program = Daemon(self.wallet), NEW


class Traffic:
    def __init__(self, c):
        funds = " ".join(f"{amount} {asset}" for asset, amount in FUNDS.items()) + " 50 FEE"
        wallets = c.funded(
            **dict.fromkeys(("alice", "bob", "carol", "dave", "erin", "fred"), funds)
        )
        self.traders = [Trader(wallet) for wallet in wallets]
        self.answers, self.step, self.going = [], "before", True
        self.firsts = {}
        a, b, p, q, maker, taker = self.traders
        turns = [
            [lambda: self.swap(a, b), lambda: self.swap(b, a)] * 3 + [lambda: self.withdraw(a)],
            [lambda: self.pay(p, q), lambda: self.pay(q, p)],
            [lambda: self.order(maker, taker), lambda: self.quote(maker, taker)],
        ]
        self.locks = [threading.Lock() for _ in turns]
        for pair in zip(turns, self.locks, strict=True):
            threading.Thread(target=self.play, args=pair, daemon=True).start()

    def play(self, turns, lock):
        while self.going:
            for turn in turns:
                with lock:
                    try:
                        self.going and turn()
                    except (Broken, OSError, KeyError) as error:
                        check(not self.going, f"a trader stopped in step {self.step}: {error!r}")
                        return
                time.sleep(0.3)

    @contextmanager
    def held(self):
        """No call is on its way meanwhile."""
        for lock in self.locks:
            lock.acquire()
        try:
            yield
        finally:
            for lock in self.locks:
                lock.release()

    def call(self, trader, path, **body):
        """Repeats the call until it has an outcome, and returns the answer if that is `done`."""
        body, began, step, tries = (
            {"request_id": uuid.uuid4().hex} | body,
            time.time(),
            self.step,
            1,
        )
        while (answer := trader.daemon.post(path, False, **body)).code >= 500:
            if time.time() > began + 90:
                raise Broken(f"{path} stays unknown: {answer.message}")
            tries += 1
            time.sleep(0.2)
        errors = [it["message"] for it in answer.json.get("results", []) if it["message"]]
        outcome = "refused" if answer.code or errors else "done"
        now, why = time.time(), str(errors or answer.message)
        self.answers.append(Answer(step, path, outcome, tries, now - began, now, why))
        is_expected = answer.code in (0, 409) or is_turned_down(answer)
        check(is_expected, f"{path} gave {answer.code} in step {step}: {why}")
        if outcome == "done" and path in ("/accept", "/pay", "/withdraw"):
            self.firsts.setdefault((step, path), (trader, body))
        return answer if outcome == "done" else None

    def move(self, giver, taker, **funds):
        giver.model.subtract(funds), taker.model.update(funds)

    def swap(self, maker, taker):
        give, get = {"amount": "1", "asset": "ETH"}, {"amount": "7", "asset": "USDC"}
        offer = self.call(maker, "/offer", give=give, get=get)
        if offer and self.call(taker, "/accept", file=offer["file"]):
            self.move(maker, taker, ETH=1, USDC=-7)

    def pay(self, payer, payee):
        amount = random.randrange(1, 20)
        invoice = self.call(payee, "/invoice", amount=str(amount), asset="USDC")
        if invoice and self.call(payer, "/pay", file=invoice["file"]):
            self.move(payer, payee, USDC=amount)

    def withdraw(self, trader):
        if self.call(trader, "/withdraw", amount="3", asset="USDC"):
            trader.model["USDC"] -= 3
            trader.withdrawn += 3

    def take(self, maker, taker, asset):
        terms = {"market": f"{asset}/USDC", "side": "buy", "amount": "1", "price": "10"}
        if bought := self.call(taker, "/orders", ioc=True, **terms):
            filled = Decimal(bought["filled"])
            self.move(maker, taker, **{asset: filled, "USDC": -10 * filled})

    def order(self, maker, taker):
        self.call(maker, "/orders", market="ETH/USDC", side="sell", amount="1", price="10")
        self.take(maker, taker, "ETH")

    def quote(self, maker, taker):
        self.call(maker, "/quotes", set=[ask(10, 2, market="BTC/USDC")])
        self.take(maker, taker, "BTC")

    def begin(self, step):
        say(step)
        self.step = step

    def holdings(self):
        return [{asset: Decimal(n) for asset, n in it.model.items()} for it in self.traders]

    def report(self):
        for step in dict.fromkeys(it.step for it in self.answers):
            answers = [it for it in self.answers if it.step == step]
            counts = collections.Counter(f"{it.path} {it.outcome}" for it in answers)
            repeated, slowest = (
                sum(it.tries > 1 for it in answers),
                max(it.seconds for it in answers),
            )
            say(
                f"{step}: {dict(sorted(counts.items()))}, {repeated} repeated, slowest {slowest:.1f} s"
            )
            check(slowest < LONGEST_PAUSE, f"a call took {slowest:.0f} s in step {step}")
        refused = [it for it in self.answers if it.outcome == "refused"]
        for (step, path, why), count in collections.Counter(
            (it.step, it.path, it.message.split(";")[0]) for it in refused
        ).items():
            say(f"{count} of {path} refused in step {step}: {why}")
        say(f"in all {len(self.answers)} calls, of which {len(refused)} were refused")
        check(len(refused) * 20 < len(self.answers), f"{len(refused)} calls were refused")


class Load:
    """Runs of `veil load`, one after another, each of which checks its own receipts and balances."""

    def __init__(self, c):
        self.c, self.runs = c, []

    def start(self, seconds):
        out = self.c.scratch / f"load-{len(self.runs)}"
        options = "--rate", 20, "--traders", 60, "--seconds", seconds, "--patience", "90s"
        self.runs.append(
            (out, spawn(self.c, "load", "--cluster", self.c.dir, "--out", out, *options))
        )
        until((out / "started").exists, "start of the load", 90)

    def finish(self):
        out, child = self.runs[-1]
        if check(child.wait(300) == 0, f"{out.name} failed: {child.log.read_text()[-400:]}"):
            summary = json.loads((out / "summary.json").read_text())
            fields = (
                "offered",
                "receipted",
                "refused",
                "unknown",
                "final",
                "late",
                "refusal_reasons",
            )
            say(out.name, {field: summary[field] for field in fields})
            check(summary["refused"] * 20 < summary["offered"], f"{out.name} was often refused")


def spawn(c, *args):
    path = c.scratch / f"{args[0]}-{len(c.children)}.out"
    with open(path, "w") as log:
        line = [lib.VEIL, "--json", *map(str, args)]
        child = subprocess.Popen(line, env=ENV, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    child.log = path
    c.children.append(child)
    return child


def is_indexed(c, name):
    behind = re.search(
        r"^veil_ledger_unindexed_batches\S* (\S+)", c.http(name, "/metrics")[1], re.M
    )
    return not behind or not float(behind[1])


def roll(c, program, follower):
    """Restarts every node in a random order, and then the backup that follows them."""
    use(program)
    names = random.sample(list(c.running), len(c.running))
    say(*names)
    for name in names:
        c.stop(name, how=HOW)
        # So that each release also starts from the other's snapshots.
        config = c.home(name) / "node.toml"
        config.write_text(re.sub(r"(snapshot_every_bytes =) \d+", r"\1 100000", config.read_text()))
        c.start(name)
        c.ready(*c.running)
        until(lambda: all(is_indexed(c, it) for it in c.named("ledger")), "index")
        time.sleep(1)
    release = veil("--version").out.split()[1]
    releases = {json.loads(c.http(name, "/release")[1])["release"] for name in names}
    check(len(releases) == 1 and release in str(releases), f"the nodes run {releases}")
    check(follower.poll() is None, f"the backup ended: {follower.log.read_text()[-400:]}")
    follower.terminate(), follower.wait(60)
    return follow(c)


def follow(c):
    return spawn(c, "cluster", "backup", "--dir", c.dir, "--to", c.scratch / "latest", "--follow")


def compare(wallets, holdings, when):
    for wallet, expected in zip(wallets, holdings, strict=True):
        held = wallet.held()
        check(
            held == expected, f"{when}, {wallet.dir.name} holds {show(held)}, not {show(expected)}"
        )


def restore(c, place, traffic, holdings):
    """Loses every disk, and restores the backup on new hosts with only the keys."""
    c.kill(*c.running)
    c.running.clear()
    lost = c.scratch / f"lost-for-{place}"
    c.dir.rename(lost)
    shutil.copytree(lost / "keys", c.dir / "keys")
    shutil.rmtree(c.scratch / "hosts")
    hosts = c.hosts_file(ledger=1, sequencer=1, gateway=1, prover=1, exchange=1)
    order = (
        "cluster",
        "restore",
        "--dir",
        c.dir,
        "--from",
        c.scratch / place,
        "--hosts",
        hosts,
        "--yes",
    )
    veil(*order)
    c.deploy(*(config.parent.name for config in c.dir.glob("*/node.toml")))
    veil(*order)
    c.trading()
    until(lambda: len(set(c.status()["batches"].values())) == 1, "final batches", 120, 0.5)
    wallets = [it.wallet.restored(f"{it.wallet.dir.name}-{place}") for it in traffic.traders]
    compare(wallets, holdings, f"after a restore of the {place} backup")
    seller, buyer = wallets[:2]
    seller("sell", 1, "ETH/USDC", "--price", 5)
    check(
        buyer("buy", 1, "ETH/USDC", "--price", 5, "--ioc")["filled"] == "1",
        "no fill after a restore",
    )
    c.audit()


def scenario():
    use(BEFORE)
    with fleet(**ROLES) as c:
        traffic, load = Traffic(c), Load(c)
        wallets = [it.wallet for it in traffic.traders]
        try:
            time.sleep(4)
            with traffic.held():
                veil("cluster", "backup", "--dir", c.dir, "--to", c.scratch / "first")
                at_first = traffic.holdings()
                maker, taker = traffic.traders[4:]
                far = maker.daemon.post(
                    "/orders", market="ETH/USDC", side="sell", amount="1", price="99", expires="1h"
                )
            follower = follow(c)
            veil("audit", "--cluster", c.dir, "--state", c.scratch / "audit")
            load.start(85)

            traffic.begin("forward")
            follower = roll(c, NEW, follower)
            with traffic.held():
                for trader in traffic.traders[::2]:
                    trader.upgrade()
            traffic.begin("back")
            follower = roll(c, BEFORE, follower)
            traffic.begin("forward again")
            follower = roll(c, NEW, follower)
            traffic.begin("wallets")
            with traffic.held():
                for trader in traffic.traders:
                    trader.upgrade()
            load.finish()
            load.start(25)

            traffic.begin("raise-formats")
            veil("cluster", "raise-formats", "--dir", c.dir, "--yes")
            time.sleep(5)
            traffic.begin("operator upgrade")
            c.operator("upgrade")
            time.sleep(5)
            traffic.begin("after")
            load.finish()
        finally:
            with traffic.held():
                traffic.going = False
            traffic.report()

        check(all(node.poll() is None for node in c.running.values()), "a node has stopped")
        status = veil("cluster", "status", "--dir", c.dir, "--check", must=False)
        check(not status.code, f"the status fails: {status.message}")
        check({it["format_level"] for it in status["nodes"]} == {3}, "a node is not at level 3")
        order = maker.daemon.get(f"/orders/{far['id']}").json
        check(order["status"] == "open", f"the order from before the upgrade is {order}")
        maker.daemon.call("DELETE", "/quotes")
        terms = {"market": "ETH/USDC", "side": "buy", "amount": "1"}
        while Decimal(taker.daemon.post("/orders", price="10", ioc=True, **terms)["filled"]):
            traffic.move(maker, taker, ETH=1, USDC=-10)
        check(
            taker.daemon.post("/orders", price="99", ioc=True, **terms)["filled"] == "1", "no fill"
        )
        traffic.move(maker, taker, ETH=1, USDC=-99)
        for (step, path), (trader, body) in traffic.firsts.items():
            again = trader.daemon.post(path, False, **body)
            check(again.json.get("repeated"), f"a repeat of {path} from {step} gave {again.out}")
        c.quiet(*wallets)
        for trader in traffic.traders:
            trader.daemon.child.terminate(), trader.daemon.child.wait(60)
            public = trader.wallet.held("ledger_balances").get("USDC", 0)
            check(public == trader.withdrawn, f"{public} USDC came of {trader.withdrawn} withdrawn")
        at_last = traffic.holdings()
        compare(wallets, at_last, "in the end")
        compare([it.restored(f"{it.dir.name}-phrase") for it in wallets], at_last, "in the end")
        check(
            veil("audit", "--cluster", c.dir, "--state", c.scratch / "audit")["valid"], "bad audit"
        )

        check(follower.poll() is None, f"the backup ended: {follower.log.read_text()[-400:]}")
        follower.terminate(), follower.wait(60)
        veil("cluster", "backup", "--dir", c.dir, "--to", c.scratch / "latest", "--check")
        say("restores")
        restore(c, "latest", traffic, at_last)
        restore(c, "first", traffic, at_first)
        return "the cluster traded through every step, and all wallets and backups are whole"


if __name__ == "__main__":
    main(scenario)
