"""A confirmed cancel must hold if the exchange goes back to a snapshot, and reaches its gateway only some seconds after it starts. The gateway runs throughout. In the control the link stays up."""

from cuttable import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (link,) = relay(c, "exchange", "gateway").values()
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        (exchange,) = c.nodes("exchange")
        folder, kept = c.dir / exchange["name"], c.scratch / "kept"
        answers = lambda: taker.attempt("book", "ETH/USDC").code == 0

        def restart(meanwhile):
            veil("cluster", "stop", "--dir", c.dir, exchange["name"])
            meanwhile()
            starting = subprocess.Popen(
                [VEIL, "cluster", "start", "--dir", c.dir, exchange["name"]], env=ENV
            )
            c.children.append(starting)
            # It may rightly wait for a gateway.
            within(10, answers)
            link.is_cut = False
            starting.wait(60)
            until(answers, "exchange")

        def go_back():
            shutil.rmtree(folder)
            shutil.copytree(kept, folder)
            # A snapshot brings back the very files, with their inodes, as a hard link does.
            os.replace(c.scratch / "inode", folder / "data" / "original")
            if not CONTROL:
                link.cut()

        def take_snapshot():
            shutil.copytree(folder, kept)
            os.link(folder / "data" / "original", c.scratch / "inode")

        order = maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        restart(take_snapshot)
        maker("cancel", order)
        c.blocks(3)
        restart(go_back)
        c.blocks(5)
        bought = take(taker)
        check(bought == "0", f"the cancelled order came back, and sold {bought} ETH")
        return "the cancel held"


main(scenario)
