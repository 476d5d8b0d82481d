"""Two daemons that trade at an exchange throughout an operator's procedure, and the check of their books."""

from fleet import *

TERMS = {"market": "ETH/USDC", "amount": "1", "price": "1000"}


class Traders:
    def __init__(self, c):
        self.c = c
        self.alice, self.bob = c.funded(alice="5000 ETH 100 FEE", bob="5000000 USDC 100 FEE")
        self.seller, self.buyer = Daemon(self.alice), Daemon(self.bob)

    def trade(self, **more):
        """Returns whether both orders were taken. The buyer's has `more` terms."""
        sale = self.seller.post("/orders", False, side="sell", **TERMS)
        purchase = self.buyer.post("/orders", False, side="buy", **TERMS, **more)
        return not (sale.code or purchase.code)

    def fills(self):
        return len(self.buyer.get("/fills")["fills"])

    def await_fills(self, when):
        before = self.fills()
        until(lambda: self.fills() > before + 2, f"fills {when}", 90, 0.3)

    def check_books(self):
        """Every fill that was shown must settle, and the phrase alone must show it. Returns their number."""
        for daemon in self.seller, self.buyer:
            daemon.post("/cancel", all=True)
        bought = self.fills()
        for daemon in self.seller, self.buyer:
            daemon.kill()
        self.c.quiet(self.alice, self.bob)
        for wallet in self.alice, self.bob:
            statuses = [row["status"] for row in wallet.history("trade")]
            check(
                len(statuses) == bought and set(statuses) <= set(SETTLED),
                f"of {bought} fills, {wallet.dir.name} has {statuses}",
            )
        held = self.alice.restored("alice-again").held()
        check(held == {"ETH": 5000 - bought, "USDC": 1000 * bought}, f"alice has {show(held)}")
        return bought


def start_command(c, *line):
    """Starts `veil cluster ...`, for `finish`."""
    child = subprocess.Popen(
        [lib.VEIL, "--json", "cluster", *map(str, line), "--dir", c.dir],
        env=ENV,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    c.children.append(child)
    return child


def interrupt(c, seconds, *line):
    child = start_command(c, *line)
    with suppress(subprocess.TimeoutExpired):
        child.wait(seconds)
    child.kill()
    child.wait()
