"""The operator has set the date back. Later the sequencers are down, and a phone cancels all orders, of which it has not seen the last.

The exchange hears that, so the order must end once the sequencers are back. One phone has placed an order since the date went back, and
the other has not run since. In the control the date was never wrong.
"""

from faulty import *
from orders_market import brief


def cancel_in_outage(c, trader, phone, name):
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
    check(has_ended, f"an order from before {name}'s cancel is {brief(trader('orders', earlier))}")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (trader,) = c.funded(trader="5 ETH 5 FEE")
        used, idle = trader.restored("used"), trader.restored("idle")
        used("orders")
        idle("orders")
        if not CONTROL:
            run_ahead(c, 3600).impose(0)
            if not c.operator("orders", "set-date-back")["set_back_seconds"]:
                raise Broken("the date has not gone back")
        until(lambda: used.attempt("sell", 1, "ETH/USDC", "--price", 2100).json.get("id"), "order")
        cancel_in_outage(c, trader, used, "the used phone")
        cancel_in_outage(c, trader, idle, "the idle phone")
    return "the earlier orders have ended"


main(scenario)
