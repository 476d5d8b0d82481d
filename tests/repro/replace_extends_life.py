"""An order must expire on time while the ledger stands still, even if its price was changed."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        (maker,) = c.funded(maker="10 ETH 5 FEE")
        order, began = (
            maker("sell", 1, "ETH/USDC", "--price", 2000, "--expires", "15s")["id"],
            time.monotonic(),
        )
        c.stall(True)
        time.sleep(12)
        if not CONTROL:
            maker("replace", order, "--price", 2001)
        until(lambda: not maker("book", "ETH/USDC")["ask"], "expiry")
        lived = time.monotonic() - began
        check(lived < 20, f"an order with --expires 15s stood for {lived:.0f} s")
        return f"it ended after {lived:.0f} s"


main(scenario)
