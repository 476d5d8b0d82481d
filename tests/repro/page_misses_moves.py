"""After `cluster replace`, a running gateway's web page must not call the moved replicas down."""

from fleet import *


def scenario():
    with fleet(ledger=3, exchange=3) as c:
        for name in "sequencer-1", "ledger-1", "exchange-1":
            if not CONTROL:
                veil("cluster", "replace", "--dir", c.dir, name, c.host())
            c.kill(name)
            shutil.rmtree(c.home(name))
            c.deploy(name)
            c.ready(name)
        for name in c.running:
            shutil.copy(c.dir / name / "node.toml", c.home(name))

        def down():
            return [
                node["name"]
                for node in json.loads(c.http("gateway-0", "/api/state")[1])["nodes"]
                if node["condition"] == "down"
            ]

        within(20, lambda: not down())
        say(
            "down in `cluster status`:",
            [node["name"] for node in c.status()["nodes"] if not node["up"]],
        )
        check(not down(), f"20 s after they were ready, the page calls {down()} down")
        return "the page shows every node as up"


main(scenario)
