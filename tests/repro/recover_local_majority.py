"""`cluster recover` on a local cluster of five sequencers. It must give up no order for replicas that had only stopped, refuse to keep an empty one, and rebuild from the ledger if the kept disk is an old copy."""

from fleet import *


def scenario():
    with cluster("1s", "--sequencers", 5) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        alice("sell", 1, "ETH/USDC", "--price", 1000)
        statuses = lambda: [order["status"] for order in alice("orders")["orders"]]

        def recover(name):
            return veil("cluster", "recover", "--dir", c.dir, "--keep", name, "--yes", must=False)

        def lose(*nodes):
            c.cut_power(*nodes)
            for node in nodes:
                shutil.rmtree(node["data_dir"])

        c.kill(*c.nodes("sequencer")[:3])
        said = recover("sequencer-4")
        check(said.json.get("recovered") is False, f"with all disks whole: {said.message[-200:]}")
        check(statuses() == ["open"], f"with all disks whole, the order is {statuses()}")

        lose(*c.nodes("sequencer")[:3])
        said = recover("sequencer-0")
        check("has no data" in said.message, f"keeping an empty one: {said.message[-200:]}")
        began = time.monotonic()
        said = recover("sequencer-4")
        say(f"recovered in {time.monotonic() - began:.1f} s")
        check(said.json.get("recovered"), f"with three disks lost: {said.message[-200:]}")
        check(statuses() == [], f"with three disks lost, the order is {statuses()}")

        last, copy = c.nodes("sequencer")[4], c.scratch / "copy"
        c.kill(last)
        shutil.copytree(last["data_dir"], copy)
        c.start(last)
        alice("withdraw", 1, "ETH", "--wait")
        lose(*c.nodes("sequencer"))
        shutil.copytree(copy, last["data_dir"])
        said = recover("sequencer-4")
        check(said.json.get("recovered"), f"on an old copy: {said.message[-200:]}")
        alice("withdraw", 1, "ETH", "--wait")
        check(alice.held() == {"ETH": 3}, f"alice has {show(alice.held())}")
        return "it gave up only what it had to"


main(scenario)
