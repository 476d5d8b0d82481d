"""One device's order ends, and another asks for it once the sequencers have dropped its row. It should still show the terms. The control asks at once."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchange-members", 1, "--sequencers", 1) as c:
        (trader,) = c.funded(trader="5 ETH 1 FEE")
        order = trader("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        trader("cancel", order)
        if not CONTROL:
            c.blocks(70)
        shown = trader.restored("phone").attempt("orders", order)
        check("2000" in shown.out, "another device's ended order has no terms")
        check(not shown.code or "order_ended" in shown.out, "it does not say that it has ended")
        print(shown.out)
        return "the order has its terms"


main(scenario)
