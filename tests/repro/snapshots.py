"""Taking a lone exchange back to a snapshot of its whole file system."""

from fleet import *
from patient import steadily
from taking import best_ask, take

EXCHANGE = "exchange-0"


class Snapshotted:
    """A fleet whose exchange holds `order`, and a smaller one that is never cancelled."""

    def __init__(self, c):
        self.c, self.folder, self.kept = c, c.home(EXCHANGE), c.scratch / "kept"
        self.maker, self.taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        self.order = steadily(self.maker, "sell", 1, "ETH/USDC", "--price", 2000)["id"]
        steadily(self.maker, "sell", "0.2", "ETH/USDC", "--price", 2000)

    @contextmanager
    def stopped(self, *others):
        """Stops the exchange and these nodes, and afterwards starts them again."""
        self.c.stop(EXCHANGE, *others)
        yield
        self.c.start(EXCHANGE, *others)
        best_ask(self.maker)

    def go_back(self):
        shutil.rmtree(self.folder)
        shutil.copytree(self.kept, self.folder)

    def cancel_after_snapshot(self):
        with self.stopped():
            shutil.copytree(self.folder, self.kept)
        self.maker("cancel", self.order)

    def check_cancel_held(self):
        until(lambda: best_ask(self.taker), "return of the order that was not cancelled")
        bought = take(self.taker)
        check(bought == "0.2", f"only 0.2 ETH were still for sale, and {bought} were sold")
        return "the cancel held, and the other order stayed"


@contextmanager
def two_orders(**roles):
    with fleet(sequencer=1, exchange=1, **roles) as c:
        yield c, Snapshotted(c)
