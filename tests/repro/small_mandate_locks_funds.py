"""`in_orders` is what open orders may still give, and the rest is available. Alice's order for 3 ETH sells 0.3 and is cancelled. She then signs a mandate for 0.01 ETH. She must still be able to sell 6 of her 6.7 ETH, and to offer her USDC. In the control the 0.01 ETH are in a plain order."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        alice, bob = c.funded(alice="7 ETH 800 USDC 5 FEE", bob="9000 USDC 5 FEE")
        earlier = alice("sell", 3, MARKET, "--price", 2000)
        bob("buy", "0.3", MARKET, "--price", 2000)
        alice("cancel", earlier["id"])
        if CONTROL:
            alice("sell", "0.01", MARKET, "--price", 1900, "--post-only")
        else:
            mandate(alice, "sell", "0.01", 1900)

        held = show(alice.held("in_orders"))
        check(held == "0.01 ETH", f"an order for 0.01 ETH holds {held}")
        sale = alice.attempt("sell", 6, MARKET, "--price", 2100)
        check(not sale.code, f"a sale of 6 of the 6.7 ETH is {sale.kind}")
        swap = ("--give", 1400, "USDC", "--get", 1, "BTC", "--out", c.scratch / "offer.json")
        offer = alice.attempt("offer", *swap)
        check(not offer.code, f"an offer of the 1400 USDC is {offer.kind}")
        return "the order held only what it could give"


main(scenario)
