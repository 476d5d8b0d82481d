"""Two folders of one phrase are upgraded from VEIL_OLD. Neither may repeat the other's traded request id, or bring back an order that the other has cancelled."""

from fleet import *

FOR_LONG = ("--expires", "1h")


def scenario():
    new = lib.VEIL
    use(OLD)
    with fleet(ledger=3, exchange=3) as c:
        alice, bob = c.funded(alice="1000 USDC 1 FEE", bob="9 ETH 5 FEE")
        laptop = bob.restored("laptop")
        sell = ("sell", 2, "ETH/USDC", "--price", 100, "--request-id", "once")
        bob(*sell)
        for _ in range(2):
            alice("buy", 1, "ETH/USDC", "--price", 100)
        soft, hard, _ = (
            bob("sell", 1, "ETH/USDC", "--price", price, *FOR_LONG) for price in (201, 202, 203)
        )
        laptop("cancel", soft["id"])
        laptop("cancel", hard["id"], "--hard")
        c.quiet(alice, laptop)
        names = list(c.running)
        c.stop(*names)

        use(new)
        c.upgrade_folders()
        c.start(*names)
        c.start_rules()
        c.trading()
        for folder in laptop, bob.restored("restored"), bob:
            again = folder(*sell)
            check(again["repeated"], f"{folder.dir.name} placed the order again")
            check(folder is bob or again["filled"] == "2", f"its fills are wrong: {again}")
        bob("orders", "--place-again")
        prices = [order["price"] for order in bob("orders")["orders"]]
        check(prices == ["203"], f"the open orders are at {prices}")
        return "nothing was placed twice, or came back"


main(scenario)
