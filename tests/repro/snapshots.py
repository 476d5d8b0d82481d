"""Taking a lone exchange back to a snapshot of its whole file system."""

from fleet import *
from taking import take

EXCHANGE = "exchange-0"


class Snapshotted:
    """A fleet whose exchange holds one order."""

    def __init__(self, c):
        self.c, self.folder, self.kept = c, c.home(EXCHANGE), c.scratch / "kept"
        self.maker, self.taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        # A slow prover could otherwise have the order's move refused.
        c.quiet()
        self.order = self.maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]

    def serving(self):
        until(lambda: self.taker.attempt("book", "ETH/USDC").code == 0, "exchange")

    @contextmanager
    def stopped(self, *others):
        """Stops the exchange and these nodes, and afterwards starts them again."""
        self.c.stop(EXCHANGE, *others)
        yield
        self.c.start(EXCHANGE, *others)
        self.serving()

    def save(self):
        shutil.copytree(self.folder, self.kept)
        # A snapshot brings back the very files, with their inodes, as a hard link does.
        os.link(self.folder / "data" / "original", self.c.scratch / "inode")

    def go_back(self):
        shutil.rmtree(self.folder)
        shutil.copytree(self.kept, self.folder)
        os.replace(self.c.scratch / "inode", self.folder / "data" / "original")

    def cancel_after_snapshot(self):
        with self.stopped():
            self.save()
        self.maker("cancel", self.order)

    def check_cancel_held(self):
        bought = take(self.taker)
        check(bought == "0", f"the cancelled order came back, and sold {bought} ETH")
        return "the cancel held"


@contextmanager
def one_order(**roles):
    with fleet(sequencer=1, exchange=1, **roles) as c:
        yield c, Snapshotted(c)
