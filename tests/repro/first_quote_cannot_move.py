"""A daemon starts while its gateway is down, so its first round cannot end. It sets a quote all the same.

Its next setting must move that quote, and one that it has no funds for must end it. No old price may trade after either answer. The control's gateway is up."""

from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="5 ETH 1 FEE", taker="9000 USDC 1 FEE")
        taker = Daemon(taker)
        place(taker, "buy", "0.1", 1000, ioc=True)
        maker("orders")
        if not CONTROL:
            c.kill(*c.nodes("gateway"))
        maker = Daemon(maker)
        maker.quote(ask(2000, limit="1900"))
        for setting, wanted in (ask(2100, limit="1900"), "2100"), (ask(2200, 50), None):
            refusals = maker.quote(setting, must=False).refusals
            price = place(taker, "buy", "0.1", 3000, ioc=True)["average_price"]
            check(
                price == wanted,
                f"a setting of {setting['price']} gave {refusals}, and {price} traded",
            )
        return "a quote that went ahead of the first round followed its settings"


main(scenario)
