"""An order's fills leave no FEE for a move, so its note has no mark. The wallet then gets more FEE. If `cancel --all --hard` is done on a phone that does not know the order's exchange, the order must not fill."""

from books import bare
from patient import *

M = "ETH/USDC"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        laptop, taker = c.funded(laptop="1 ETH 0.004 FEE", taker="9000 USDC 5 FEE")
        first, second = c.exchanges()
        there = ("--price", 2000, "--exchange", second["name"])
        steadily(laptop, "sell", 1, M, "--fills", 10, *there)
        laptop("fund", 5, "FEE")
        nodes = {"ledger": c.nodes("ledger"), "gateway": c.nodes("gateway"), "exchange": [first]}
        phone = Wallet(c, "phone")
        bare(phone, "restore", stdin=laptop.phrase, **nodes)
        cancel = lambda: not bare(phone, "cancel", "--all", "--hard", must=False, **nodes).code
        until(cancel, "cancel")
        bought = steadily(taker, "buy", 1, M, "--ioc", *there)["filled"]
        check(bought == "0", "the hard cancel was done, and the order filled")
        return "the order did not fill"


main(scenario)
