"""`cancel --all` cannot print, and its rerun finds the ledger silent. Once that is done, nothing is unfinished."""

from books import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (seller,) = c.funded(seller="5 ETH 1 FEE")
        seller("sell", 1, "ETH/USDC", "--price", 2000)

        def is_interrupted():
            with open("/dev/full", "w") as full:
                finish(seller.spawn("cancel", "--all", stdout=full))
            return seller("balance")["unfinished"]

        until(is_interrupted, "unfinished cancel")
        c.pause(*c.nodes("ledger"))
        seller("cancel", "--all")
        c.resume()
        until(lambda: seller.attempt("balance").code == 0, "balance")
        after = seller("balance")
        check(not after["unfinished"], f"after its rerun, {after['unfinished']} is unfinished")
        return "the rerun finished it"


main(scenario)
