"""An open order's note holds nearly all of a payer's FEE, and can spare plenty. `pay` must take the payee's allowance from there too."""

from patient import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        payer, maker = c.funded(payer="100 USDC 1 ETH 0.004 FEE", maker="5 FEE")
        shop, bill = c.wallet("shop"), c.scratch / "bill"
        # The order's move leaves the free note with fewer than the five fees that a payment takes.
        steadily(payer, "buy", 100, "FEE/USDC", "--price", 1)
        steadily(maker, "sell", 2, "FEE/USDC", "--price", 1)
        steadily(shop, "invoice", 1, "ETH", "--out", bill)
        result = until(lambda: not is_put_off(it := outcome(payer, "pay", bill)) and it, "outcome")
        check(not result.code, f"a payment of available funds was refused: {result.message}")
        check(len(payer("orders")["orders"]) == 1, "the payment ended the order")
        return "the invoice was paid"


main(scenario)
