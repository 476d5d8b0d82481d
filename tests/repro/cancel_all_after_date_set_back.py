"""The operator has set the date back. Later the sequencers are down, and a phone cancels all orders, of which it has not seen the last.

The exchange hears that, so the order must end once the sequencers are back. In the control the date was never wrong.
"""

from faulty import *
from orders_market import brief


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (trader,) = c.funded(trader="5 ETH 5 FEE")
        phone = trader.restored("phone")
        phone("orders")
        if not CONTROL:
            run_ahead(c, 3600).impose(0)
            if not c.operator("orders", "set-date-back")["set_back_seconds"]:
                raise Broken("the date has not gone back")
        phone("orders")
        sell = lambda: trader.attempt("sell", 1, "ETH/USDC", "--price", 2000).json.get("id")
        earlier = until(sell, "order")
        time.sleep(1)
        sequencers = c.nodes("sequencer")
        c.kill(*sequencers)
        if phone.attempt("cancel", "--all")["outcome"] != "unknown":
            raise Broken("the cancel has an outcome")
        c.start(*sequencers)
        c.accepting()
        has_ended = within(10, lambda: trader("orders", earlier)["status"] == "cancelled")
        check(has_ended, f"an order from before the cancel is {brief(trader('orders', earlier))}")
    return "the earlier order has ended"


main(scenario)
