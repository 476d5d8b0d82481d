"""Sequencers that come back shortly before a waiting deposit would freeze the rollup must either settle it in time, or give no receipts.

All sequencers hang while a deposit arrives, and wake ten blocks before its exit delay ends. Settling a batch takes three blocks here.
With `control`, the same outage has no deposit.
"""

from lib import *

EXIT_DELAY, SPARE_BLOCKS = 60, 10


def scenario():
    with cluster("1s", "--exit-delay", EXIT_DELAY, "--exchanges", 0) as c:
        carol, shop = c.wallet("carol"), c.wallet("shop")
        carol("faucet", 5, "ETH", 5, "FEE")
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        invoices = [c.scratch / f"invoice-{n}" for n in range(3)]
        for invoice in invoices:
            shop("invoice", 7, "USDC", "--out", invoice)
        c.settle(alice)
        until(lambda: not c.ledger("status")["inbox_waiting"], "empty inbox")

        c.pause(*c.nodes("sequencer"))
        if "control" not in sys.argv:
            ledgers = ",".join(node["url"] for node in c.nodes("ledger"))
            veil("wallet", "deposit", 1, "ETH", "--wallet", carol.dir, "--ledger", ledgers)
            until(lambda: c.ledger("status")["inbox_waiting"], "deposit on the ledger")
        last_block = c.ledger("status")["height"] + EXIT_DELAY
        height = lambda: c.ledger("status")["height"]
        until(lambda: height() >= last_block - SPARE_BLOCKS, "end of the outage", 120)
        c.resume()
        woke = height()

        paid = []
        while invoices and height() < last_block:
            if (result := alice.attempt("pay", invoices[0])).code == 0:
                paid.append((height(), result["receipt"]))
                invoices.pop(0)
        until(lambda: height() > last_block + 15, "finality", 120)
        frozen = c.ledger("status")["frozen"]
        fates = [veil("receipt", "--cluster", c.dir, receipt)["status"] for _, receipt in paid]
        print(
            f"woke at block {woke}, the deposit had until {last_block}, receipts at {[at for at, _ in paid]}: {fates}"
        )
        check(
            "broken" not in fates,
            f"{fates.count('broken')} payments got receipts after the outage had ended, and all are broken: "
            f"the sequencers woke at block {woke} and the rollup froze at about block {last_block + 1}, with no further fault",
        )
        check(
            not frozen,
            f"the rollup froze for good, though every node had been working for {last_block - woke} blocks",
        )
        if not frozen and not paid:
            raise Broken("no payment got a receipt")
        return "the deposit was taken in time, and every receipt was kept"


main(scenario)
