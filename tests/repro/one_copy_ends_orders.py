"""The members of an exchange move to empty machines, one at a time and then all at once. Resting orders must stay, and keep their places. The control only restarts them."""

from fleet import *
from patient import steadily
from taking import best_ask, take


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        *makers, taker = c.funded(
            first="5 ETH 1 FEE", second="5 ETH 1 FEE", taker="9000 USDC 1 FEE"
        )
        orders = [steadily(maker, "sell", 1, "ETH/USDC", "--price", 2000)["id"] for maker in makers]
        group = c.named("exchange")
        for moved in *([name] for name in group), group:
            c.kill(*moved)
            for name in moved:
                if CONTROL:
                    c.start(name)
                else:
                    shutil.rmtree(c.home(name))
                    c.deploy(name)
            c.ready(*group)
            stays = within(60, lambda: best_ask(taker)) and take(taker, "0.1") == "0.1"
            check(stays, f"nothing trades after the move of {moved}")
        shown = [maker("orders", order) for maker, order in zip(makers, orders, strict=True)]
        shown = [(order["status"], order["filled"]) for order in shown]
        check(shown == [("open", "0.4"), ("open", "0")], f"the two orders are {shown}")
        return "the orders stayed in their places"


main(scenario)
