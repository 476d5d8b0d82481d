"""A feed with cancel on disconnect is refused, as an earlier order stands in a halted market. That must end no order."""

from lib import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (seller,) = c.funded(seller="5 ETH 5 BTC 5 FEE")
        daemon = Daemon(seller)
        for market in "ETH/USDC", "BTC/USDC":
            daemon.post("/orders", market=market, side="sell", amount="1", price="2000")
        c.operator("market", "ETH/USDC", "--halt")
        try:
            Feed(daemon, "cancel_on_disconnect=true")
        except Broken as refusal:
            print(refusal)
        else:
            raise Broken("the feed was not refused")
        # The daemon takes calls in order, so any cancel of its own has come before this one.
        daemon.post("/orders", market="BTC/USDC", side="sell", amount="1", price="2001")
        orders = daemon.get("/orders")["orders"]
        check([order["status"] for order in orders] == ["open"] * 3, f"the orders are {orders}")
        return "every order stands"


main(scenario)
