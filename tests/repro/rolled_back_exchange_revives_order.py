"""A confirmed cancel must hold, even if the exchange goes back to a snapshot of its whole file system."""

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
                # A snapshot brings back the very files, with their inodes, as a hard link does.
                os.replace(c.scratch / "inode", folder / "data" / "original")

        def take_snapshot():
            shutil.copytree(folder, kept)
            os.link(folder / "data" / "original", c.scratch / "inode")

        order = maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        restart(take_snapshot)
        # Its first half second is an open bug: the gateways have no later mark yet.
        c.blocks(3)
        maker("cancel", order)
        restart(go_back)
        bought = take(taker)
        check(bought == "0", f"the cancelled order came back, and sold {bought} ETH")
        return "the cancel held"


main(scenario)
