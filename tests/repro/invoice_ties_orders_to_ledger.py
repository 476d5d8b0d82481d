"""A daemon has an open invoice, and the ledger hangs. A sale of `all` must still reach the sequencers, who may themselves refuse it. The control has no invoice."""

from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (seller,) = c.funded(seller="5 ETH 5 FEE")
        if not CONTROL:
            seller("invoice", 10, "USDC", "--out", c.scratch / "invoice.json")
        daemon = Daemon(seller)
        daemon.get("/balance")
        c.blocks(3)
        c.accepting()
        c.pause(*c.nodes("ledger"))
        sale = place(daemon, "sell", "all", 3000, must=False)
        is_theirs = sale.code == 409 and "the base ledger is stalled" in sale.message
        check(not sale.code or is_theirs, f"the sale got {sale.code}: {sale.message}")
        return "the daemon sent the sale without the ledger"


main(scenario)
