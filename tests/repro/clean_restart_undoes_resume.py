"""An exchange is stopped just after `market --resume --lot`, and starts before its gateway. The change must hold. The control waits a second before the stop."""

from snapshots import *


def scenario():
    with one_order() as (c, exchange):
        for lot in ("0.1", "0.2"):
            c.operator("market", "ETH/USDC", "--halt")
            time.sleep(1)
            c.operator("market", "ETH/USDC", "--resume", "--lot", lot)
            time.sleep(CONTROL)
            c.stop(EXCHANGE, "gateway-0")
            c.start(EXCHANGE)
            exchange.serving()
            c.start("gateway-0")
            c.trading()
            rules = c.operator("market", "ETH/USDC")
            check(not rules["halted"] and rules["lot"] == lot, f"the change was undone: {rules}")
        return "the change held"


main(scenario)
