"""A withdrawal is killed before it has an answer, and a rebuild gives up the move that made its request note.
A rerun on the healthy cluster must get an outcome, and pay once."""

from withholding import *


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        (laptop,) = c.funded(laptop="900 USDC 5 FEE")
        shop = c.wallet("shop")
        c.settle(laptop)
        (sequencer,) = c.nodes("sequencer")
        request = "withdraw", 7, "USDC", "--to", shop.account, "--request-id", "rent"
        late = killed_at(laptop, request, 1)
        c.kill(sequencer)
        shutil.rmtree(c.dir / sequencer["name"] / "data")
        c.start(sequencer)
        rebuild = lambda: veil("cluster", "rebuild", "--dir", c.dir, "--yes", must=False)
        until(lambda: rebuild().json.get("rebuilt"), "rebuild", 120, 1)
        c.accepting()
        runs = [laptop.attempt(*request) for _ in range(3)]
        if not any(row["status"] == "broken" for row in laptop("history", "--all")["history"]):
            raise Broken("the rebuild kept the move")
        check(not runs[-1].code, f"the third rerun is still {runs[-1]['outcome']}")
        late.deliver()
        c.settle(laptop)
        check((paid := on_ledger(shop, "USDC")) == 7, f"the request paid {paid} USDC")
        return "the rerun paid once"


main(scenario)
