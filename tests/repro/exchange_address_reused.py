"""An exchange's member moves, and a second exchange is added on the host that it left: a trader's confirmed cancel must hold."""

from fleet import *


def scenario():
    with fleet(exchange=3) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="1000 USDC 1 FEE")
        alice.cluster = Cluster(
            c.scratch / "alices-machine", ()
        )  # She has only the cluster.toml that she was given.
        alice.cluster.dir.mkdir(parents=True)
        shutil.copy(c.dir / "cluster.toml", alice.cluster.dir)
        alice("sell", 1, "ETH/USDC", "--price", 200)

        left = c.nodes("exchange")[0]["url"].split("@")[1].split(":")[0]
        veil("cluster", "replace", "--dir", c.dir, "exchange-0", c.host())
        c.kill("exchange-0")
        shutil.rmtree(c.home("exchange-0"))
        c.deploy("exchange-0")
        c.ready("exchange-0")

        (c.scratch / "more.txt").write_text(
            f"exchange {c.host() if CONTROL else left} {c.host()} {c.host()}\n"
        )
        added = veil(
            "cluster", "add", "--dir", c.dir, "--hosts", c.scratch / "more.txt", must=False
        )
        if added.code:
            return "the address was refused"
        names = [node["name"] for node in added["nodes"]]
        c.deploy(*names)
        c.ready(*names)
        c.trading()

        listed, cancel = alice("orders"), alice.attempt("cancel", "--all")
        say(
            f"Alice has {len(listed['orders'])} open orders with up_to_date={listed['up_to_date']}, and `cancel --all` is {cancel['outcome']}"
        )
        filled = bob("buy", 1, "ETH/USDC", "--price", 200, "--ioc")["filled"]
        check(
            cancel.code or filled == "0",
            f"`cancel --all` was done, and then {filled} ETH of the order filled",
        )
        return "the order was listed and cancelled"


main(scenario)
