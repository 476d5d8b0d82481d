"""A stranger's unused mandate holds a bid in line after a failover. `buy` says open, a later quote crosses it, and the bid ends.

No wallet is paused. The earlier bid must stay, and the later quote must be refused. `control` has no mandate.
"""

from clients_common import mandate
from orders_market import *


def scenario():
    with cluster() as c:
        idle, maker, buyer = c.funded(
            idle="1 ETH 1 FEE", maker="9 ETH 9 FEE", buyer="9000 USDC 9 FEE"
        )
        maker = Daemon(maker)
        maker.quote(ask(2010, limit="2010"))
        CONTROL or mandate(idle, "sell", 1, 1000)
        c.kill(c.leader("exchange"))
        time.sleep(0.6)
        placed = buyer("buy", 1, "ETH/USDC", "--price", 2000)
        moved = maker.quote(ask(2000), must=False)
        time.sleep(5)
        after = buyer("orders", placed["id"])
        check(
            after["status"] in ("open", "filled"),
            f"buy said {brief(placed)}. A later quote had the refusals {moved.refusals}, and the bid is {brief(after)}",
        )
    return f"the bid is {brief(after)}, and the quote had the refusals {moved.refusals}"


main(scenario)
