"""A withdrawal is `refused`, and a rebuild gives up the move that bars its id. While a rerun says `refused`, no folder may pay it."""

from books import *

CONTROL = sys.argv[1:] == ["control"]  # The bar settles first.


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        (payer,) = c.funded(payer="10 USDC 1 FEE")
        request = ("withdraw", 100, "USDC", "--to", c.wallet("shop").account, "--request-id", "a")
        (sequencer,) = c.nodes("sequencer")
        payer.attempt(*request)
        if CONTROL:
            until(lambda: all(row["status"] == "final" for row in rows_of(payer)), "finality")
        c.kill(sequencer)
        shutil.rmtree(c.dir / sequencer["name"] / "data")
        c.start(sequencer)
        time.sleep(5)
        veil("cluster", "rebuild", "--dir", c.dir, "--yes", timeout=200)
        c.accepting()
        payer("fund", 1000, "USDC")
        was = payer.attempt(*request).json["outcome"]
        again = payer.restored("standby").attempt(*request).json["outcome"]
        check(
            (was, again) != ("refused", "done"),
            f"after the rebuild the id is {was} in its folder, and then {again} in another",
        )
        return "the refusal binds"


main(scenario)
