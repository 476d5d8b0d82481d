"""A wallet of 0.7.0 has a sale declined, although its note is only a twentieth full.

It holds 1 DAI, of 18 decimals, and sells 5 GOLD at 2. VEIL_OLD is the program of release 0.7.0.
With `control` the wallet is of this release."""

import lib
from orders_market import *

OLD = os.environ.get("VEIL_OLD") or sys.exit("set VEIL_OLD to the program of 0.7.0")


def scenario():
    flags = "--sequencers", 1, "--exchange-members", 1, "--tokens", "GOLD:2,DAI:18"
    with cluster("1s", *flags) as c:
        seller, buyer = c.funded(seller="40 GOLD 1 DAI 5 FEE", buyer="18 DAI 1 FEE")
        buyer("buy", 9, "GOLD/DAI", "--price", 2)
        lib.VEIL = VEIL if CONTROL else OLD
        sales = [seller.attempt("sell", 5, "GOLD/DAI", "--price", 2, "--ioc") for _ in range(2)]
        lib.VEIL = VEIL
        check(not sales[0].code or not sales[1].code, f"two sales are {list(map(brief, sales))}")
    return "the sale has filled"


main(scenario)
