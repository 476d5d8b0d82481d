"""Sequencers of a local cluster come and go until their seats and addresses have been used again, beside one that never starts. The cluster must then come back from a backup."""

from patient import *


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")

        def command(*words):
            return veil("cluster", *words, "--dir", c.dir, timeout=300)

        def add(*addresses):
            hosts = c.scratch / "more.txt"
            hosts.write_text("".join(f"sequencer {address}\n" for address in addresses))
            return command("add", "--hosts", hosts)["nodes"]

        def trades_with(voters):
            shown = lambda: [(node["voters"], node["waiting_for"]) for node in c.nodes("sequencer")]
            until(lambda: shown() == [(voters, None)] * voters, f"{voters} voters")
            # On a busy machine the prover can be behind, and trades are then refused for a while.
            steadily(alice, "withdraw", 1, "USDC")

        (absent,) = add(free_address())
        command("remove", absent["name"])
        spare = [free_address(), free_address()]
        for _ in range(4):
            c.start(*add(*spare))
            trades_with(5)
            oldest = c.nodes("sequencer")[:2]
            command("remove", *(node["name"] for node in oldest))
            trades_with(3)
            spare = [oldest[0]["url"].split("@")[1].split("/")[0], free_address()]

        c.settle(alice)
        command("backup", "--to", c.scratch / "backup")
        nodes = c.status()["nodes"]
        c.down()
        for node in nodes:
            shutil.rmtree(node["data_dir"])
        command("restore", "--from", c.scratch / "backup", "--yes")
        c.up()
        trades_with(3)
        check(alice.held() == {"USDC": 91}, f"alice has {show(alice.held())}")
        c.audit()
        return "twelve sequencers went through seven seats"


main(scenario)
