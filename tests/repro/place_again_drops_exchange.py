"""An order of VEIL_OLD names the second exchange. After the upgrade and `orders --place-again`, it must be there again. In the control, it is placed after the upgrade."""

from fleet import *

MARKETS = ("ETH/USDC", "BTC/USDC", "ETH/BTC", "ETH/FEE", "BTC/FEE")


def scenario():
    new = lib.VEIL
    use(OLD)
    with fleet(sequencer=1, exchange=1) as c:
        (second,) = c.add(exchange=1)
        (bob,) = c.funded(bob="5 ETH 5 BTC 1 FEE")

        def place():
            for market in MARKETS:
                bob("sell", 1, market, "--price", 200, "--exchange", second)

        if not CONTROL:
            place()
        c.quiet(bob)
        c.stop(*c.running)
        use(new)
        c.upgrade_folders()
        c.start(*c.running)
        c.start_rules()
        c.trading()
        place() if CONTROL else bob("orders", "--place-again")

        at = [order["exchange"] for order in bob("orders")["orders"]]
        check(at == [second] * len(MARKETS), f"the orders are at the exchanges {at}")
        return "each order is at its exchange"


main(scenario)
