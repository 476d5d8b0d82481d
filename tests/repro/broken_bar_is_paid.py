"""A withdrawal fails, and the sequencers are rebuilt. Once there are funds, the reruns in two folders must pay it once."""

from books import *


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        (payer,) = c.funded(payer="10 USDC 1 FEE")
        request = ("withdraw", 100, "USDC", "--to", c.wallet("shop").account, "--request-id", "a")
        (sequencer,) = c.nodes("sequencer")
        if payer.attempt(*request).kind != "failed":
            raise Broken("the first run did not fail")
        c.kill(sequencer)
        shutil.rmtree(c.dir / sequencer["name"] / "data")
        c.start(sequencer)
        time.sleep(5)
        veil("cluster", "rebuild", "--dir", c.dir, "--yes", timeout=200)
        c.accepting()
        payer("fund", 1000, "USDC")
        repeats = [it(*request)["repeated"] for it in (payer, payer.restored("standby"))]
        check(repeats == [False, True], f"the reruns' `repeated` is {repeats}")
        check(payer.held() == {"USDC": 910}, f"the payer has {show(payer.held())}")
        return "it was paid once"


main(scenario)
