"""A confirmed cancel must hold, even if the exchange goes back to an earlier copy of its disk."""

from lib import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        (exchange,) = c.nodes("exchange")
        folder, kept = c.dir / exchange["name"], c.scratch / "kept"

        def restart(meanwhile):
            veil("cluster", "stop", "--dir", c.dir, exchange["name"])
            meanwhile()
            c.start(exchange)
            until(lambda: taker.attempt("book", "ETH/USDC").code == 0, "exchange")

        def go_back():
            if not CONTROL:
                shutil.rmtree(folder)
                shutil.copytree(kept, folder)

        order = maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        restart(lambda: shutil.copytree(folder, kept))
        maker("cancel", order)
        restart(go_back)
        bought = take(taker)
        check(bought == "0", f"the cancelled order came back, and sold {bought} ETH")
        return "the cancel held"


main(scenario)
