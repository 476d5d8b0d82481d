"""Both groups go from one replica to three, five, three and another one by the steps of docs/resizing.md, and the gateway is replaced, while two daemons trade. No file on a host is edited."""

from fleet import *

ROLES = "ledger", "sequencer"


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5000 ETH 100 FEE", bob="5000000 USDC 100 FEE")
        # Traders have only the list of nodes from the first day.
        public = Cluster(c.scratch / "public", ())
        public.dir.mkdir(parents=True)
        shutil.copy(c.dir / "cluster.toml", public.dir)
        public.children = c.children
        alice.cluster = bob.cluster = public
        seller, buyer = Daemon(alice), Daemon(bob)
        terms = {"market": "ETH/USDC", "amount": "1", "price": "1000"}

        def trade():
            sides = (seller, "sell"), (buyer, "buy")
            return [owner.post("/orders", False, side=side, **terms) for owner, side in sides]

        def fills():
            return len(buyer.get("/fills")["fills"])

        def members(role):
            return [node["name"] for node in c.nodes(role)]

        def trades_with(voters):
            for role in ROLES:
                until(
                    lambda: [node["voters"] for node in c.nodes(role)] == [voters] * voters,
                    f"{voters} voting {role}s",
                )
                c.ready(*members(role))
            before = fills()
            until(lambda: fills() > before + 1, f"fills with {voters} voters")
            say(voters, "voters")

        def replicas(*numbers):
            return [f"{role}-{number}" for role in ROLES for number in numbers]

        def remove(*names):
            veil("cluster", "remove", "--dir", c.dir, *names)

        with meanwhile(trade, 0.5) as calm:
            (gateway,) = c.add(gateway=1)
            for voters in 3, 5:
                c.add(ledger=2, sequencer=2)
                veil(
                    "cluster", "add", "--dir", c.dir, "--hosts", c.scratch / f"hosts-{c.hosts}.txt"
                )
                trades_with(voters)
        failed = [answer.message for pair in calm for answer in pair if answer.code]
        check(not failed, f"orders failed while the groups grew: {failed[:1]}")

        with meanwhile(trade, 0.5):
            c.kill(*replicas(0, 1, 2))
            c.start(*replicas(2))
            c.trading()
            unsafe = veil(
                "cluster", "remove", "--dir", c.dir, "ledger-0", "sequencer-2", must=False
            )
            voters = {node["voters"] for node in c.nodes("ledger") if node["up"]}
            check(
                unsafe.code and voters == {5}, f"a removal that is refused leaves {voters} ledgers"
            )
            remove(*replicas(0, 1), "gateway-0")
            c.kill("gateway-0")
            trades_with(3)
            remove(*replicas(2, 3))
            trades_with(1)
        for name in replicas(2, 3):
            until(lambda: c.running[name].poll() is not None, f"end of {name}")

        nodes = c.status()["nodes"]
        groups = json.loads(c.http(gateway, "/targets")[1])
        found = [f"http://{target}/" for group in groups for target in group["targets"]]
        check(found == [node["monitor"] for node in nodes], f"Prometheus is told of {found}")

        for daemon in seller, buyer:
            daemon.post("/cancel", all=True)
        bought = fills()
        for daemon in seller, buyer:
            daemon.kill()
        names = [node["name"] for node in nodes]
        c.stop(*names)
        c.start(*names)
        c.ready(*names)
        bob("withdraw", 1, "ETH")
        c.settle(alice, bob)
        held = alice.held()
        check(held == {"ETH": 5000 - bought, "USDC": 1000 * bought}, f"alice has {show(held)}")
        c.audit()
        return f"{bought} trades settled, and no founding replica or gateway is left"


main(scenario)
