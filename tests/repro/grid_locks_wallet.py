"""A newcomer takes the FEE that `fund` gives, and rests a grid of 150 small orders. All must be taken and hold only what they sell. The rest must be free, and the last order must trade in ten parts."""

from patient import *

ORDERS = 150


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (taker,), maker = c.funded(taker="900000 USDC 5 FEE"), c.wallet("maker")
        maker("fund", 200, "ETH")
        bot, buyer = Daemon(maker), Daemon(taker)
        for n in range(ORDERS):
            last = placed(bot, side="sell", amount="1", price=str(2200 - n))
        held = amounts(bot.get("/balance")["in_orders"], fee=True)
        check(held == {"ETH": ORDERS}, f"orders for {ORDERS} ETH hold {show(held)}")
        for _ in range(10):
            placed(buyer, side="buy", amount="0.1", price=last["price"], ioc=True)
        order = lambda: bot.get(f"/orders/{last['id']}")
        check(
            within(10, lambda: order()["status"] == "filled"),
            f"the last order traded {order()['filled']} of 1 ETH: {order()['reason']}",
        )
        steadily(maker, "withdraw", 200 - ORDERS, "ETH")
        left = len(bot.get("/orders")["orders"])
        check(left == ORDERS - 1, f"after the withdrawal of the rest, {left} orders are left")
        return "the grid rested, and held only what it sold"


main(scenario)
