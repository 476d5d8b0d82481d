"""A trader runs one command of the new release while the cluster is still on VEIL_OLD. The wallet must refuse, or keep track of its resting order: an order that it calls ended must not trade, and `--place-again` must not sell it a second time. In the control, the first command comes after the cluster's upgrade."""

from fleet import *


def scenario():
    new = lib.VEIL
    use(OLD)
    with fleet(exchange=1) as c:
        alice, bob = c.funded(alice="5000 USDC 1 FEE", bob="20 ETH 1 FEE")
        buy = lambda size: int(alice("buy", size, "ETH/USDC", "--price", 200, "--ioc")["filled"])
        bob("sell", 5, "ETH/USDC", "--price", 200)
        c.quiet(bob)

        use(new)
        early = [] if CONTROL else bob.attempt("orders", "--all").json.get("orders", [])
        ended = [order["cause"] for order in early if order["status"] != "open"]
        use(OLD)
        sold = buy(4)
        check(
            not (ended and sold), f"the order was shown as ended {ended}, and then sold {sold} ETH"
        )
        c.quiet(alice)

        c.stop(*c.running)
        use(new)
        c.upgrade_folders()
        c.start(*c.running)
        c.start_rules()
        c.trading()
        bob("orders", "--place-again")
        say([(it["amount"], it["filled"], it["status"]) for it in bob("orders", "--all")["orders"]])
        sold += buy(10)
        check(
            sold <= 5, f"an order for 5 ETH has sold {sold}, and its owner holds {show(bob.held())}"
        )
        return f"the order sold {sold} ETH"


main(scenario)
