"""A feed with cancel on disconnect covers the daemon's earlier orders, or gets 503. The feed opens while an order is suspended, the daemon dies, and its owner resumes it. The order must not trade. In the control the feed opens before the order is suspended."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        owner, buyer = c.funded(maker="10 ETH 5 FEE", taker="90000 USDC 5 FEE")
        maker, taker = Daemon(owner), Daemon(buyer)
        id = order(maker, "sell", 1, 2000)["id"]
        CONTROL and Guard(maker)
        (sequencer,) = c.nodes("sequencer")
        c.cut_power(sequencer)
        c.start(sequencer)
        c.accepting()
        until(lambda: maker.get(f"/orders/{id}")["status"] in ("suspended", "cancelled"), "break")
        try:
            CONTROL or Guard(maker)
        except Broken:
            return "the feed was refused"
        time.sleep(3)
        maker.kill()
        time.sleep(6)
        owner.resume_orders()
        time.sleep(6)
        filled = take(taker, "buy", 1, 2000)["filled"]
        check(
            filled == "0",
            f"the feed opened, yet the order sold {filled} ETH over 12 s after the daemon died",
        )
        return "the order ended with its daemon"


main(scenario)
