"""An order rests on all of a wallet's BTC. A second order, a stop and a sale of all must then say that the funds are held,
as a withdrawal does, and only an order for more than the wallet has may say that it has too little.
In the control the first order has been cancelled, and each of the others is taken."""

from field_busy import *


def scenario():
    with cluster("2s", *SMALL) as c:
        (fund,) = c.funded(fund="10 BTC 1 FEE")
        steadily(fund, "sell", 10, "BTC/USDC", "--price", 70000)
        for amount, *terms in (
            (10, "--price", 49000, "--stop", 50000),
            (1, "--price", 71000),
            ("all", "--price", 71000),
        ):
            if CONTROL:
                fund("cancel", "--all")
            sale = fund.attempt("sell", amount, "BTC/USDC", *terms)
            code = sale["error"]["code"] if sale.code else None
            check(
                code == (None if CONTROL else "funds_locked"),
                f"a sale of {amount} BTC with {terms} has the code {code}",
            )
        code = fund.attempt("sell", 11, "BTC/USDC", "--price", 71000)["error"]["code"]
        check(code == "insufficient_funds", f"a sale of more than there is has the code {code}")
        return "held funds have a code of their own"


main(scenario)
