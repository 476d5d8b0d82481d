"""A confirmed cancel must hold if the exchange's machine goes back to a snapshot from before `rotate-key data`. The gateway runs throughout. In the control no key is replaced."""

from fleet import *
from taking import take


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        folder, kept = c.home("exchange-0"), c.scratch / "kept"

        def restart(meanwhile):
            c.stop("exchange-0")
            meanwhile()
            c.start("exchange-0")
            until(lambda: taker.attempt("book", "ETH/USDC").code == 0, "exchange")

        def go_back():
            shutil.rmtree(folder)
            shutil.copytree(kept, folder)
            # A snapshot brings back the very files, with their inodes, as a hard link does.
            os.replace(c.scratch / "inode", folder / "data" / "original")

        def take_snapshot():
            shutil.copytree(folder, kept)
            os.link(folder / "data" / "original", c.scratch / "inode")

        order = maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        restart(take_snapshot)
        maker("cancel", order)
        if not CONTROL:
            c.operator("rotate-key", "data")
        c.blocks(3)
        restart(go_back)
        bought = take(taker)
        check(bought == "0", f"the cancelled order came back, and sold {bought} ETH")
        return "the cancel held"


main(scenario)
