"""While two daemons trade, both groups grow to five, lose two, restart a third, shrink to three and roll an upgrade. Every host is then lost, and the steps of docs/recovery.md must bring back exact balances. The upgrade is to the program in `VEIL_NEXT`, or else to the same one."""

from fleet import *

ROLES = "ledger", "sequencer"


def replicas(*numbers):
    return [f"{role}-{number}" for role in ROLES for number in numbers]


def scenario():
    with fleet(ledger=3, gateway=2, exchange=1) as c:
        alice, bob = c.funded(alice="5000 ETH 100 FEE", bob="5000000 USDC 100 FEE")
        seller, buyer = Daemon(alice), Daemon(bob)
        terms = {"market": "ETH/USDC", "amount": "1", "price": "1000"}
        place = c.scratch / "backup"

        def cluster(command, *options):
            return veil("cluster", command, "--dir", c.dir, *options, timeout=300)

        def trade():
            for owner, side in (seller, "sell"), (buyer, "buy"):
                owner.post("/orders", False, side=side, **terms)

        def fills():
            return len(buyer.get("/fills")["fills"])

        def trades_with(voters):
            for role in ROLES:
                until(
                    lambda: [node["voters"] for node in c.nodes(role)] == [voters] * voters,
                    f"{voters} voting {role}s",
                )
                c.ready(*[node["name"] for node in c.nodes(role)])
            before = fills()
            until(lambda: fills() > before + 1, f"fills with {voters} voters")
            cluster("backup", "--to", place)
            say(voters, "voters")

        with meanwhile(trade, 0.5):
            c.add(ledger=2, sequencer=2)
            trades_with(5)
            c.kill(*replicas(0, 1, 2))
            c.start(*replicas(2))
            c.trading()
            cluster("remove", *replicas(0, 1))
            trades_with(3)
            names = [node["name"] for node in c.status()["nodes"]]
            use(os.environ.get("VEIL_NEXT", VEIL))
            for name in names:
                c.stop(name)
                c.start(name)
                c.ready(name)
            cluster("raise-formats", "--yes")
            trades_with(3)

        for daemon in seller, buyer:
            daemon.post("/cancel", all=True)
        bought = fills()
        for daemon in seller, buyer:
            daemon.kill()
        cluster("backup", "--to", place)
        c.kill(*names)
        shutil.rmtree(c.scratch / "hosts")

        cluster("restore", "--from", place, "--yes")
        c.deploy(*names)
        until(lambda: all(node["up"] for node in c.status()["nodes"]), "the nodes")
        check(cluster("restore", "--from", place, "--yes")["status"]["trading"], "no trading")
        check(not list(c.dir.glob("*/data/*")), "the directory still has the restored data")
        bob("withdraw", 1, "ETH")
        c.settle(alice, bob)
        held = alice.held()
        check(held == {"ETH": 5000 - bought, "USDC": 1000 * bought}, f"alice has {show(held)}")
        c.audit()
        return f"all {bought} trades outlived the loss of every host"


main(scenario)
