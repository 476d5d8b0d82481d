"""An exchange is killed just after `market --resume --lot`, and starts before its gateway. The change must hold. The control waits a second before the stop."""

from snapshots import *


def scenario():
    with two_orders() as (c, exchange):
        for lot in ("0.1", "0.2"):
            c.operator("market", "ETH/USDC", "--halt")
            time.sleep(1)
            c.operator("market", "ETH/USDC", "--resume", "--lot", lot)
            time.sleep(CONTROL)
            c.kill(EXCHANGE, "gateway-0")
            c.start(EXCHANGE)
            best_ask(exchange.maker)
            c.start("gateway-0")
            c.trading()
            rules = c.operator("market", "ETH/USDC")
            check(not rules["halted"] and rules["lot"] == lot, f"the change was undone: {rules}")
            until(lambda: best_ask(exchange.taker), "ask")
            check(take(exchange.taker, lot) == lot, "the exchange does not trade a lot")
        return "the change held"


main(scenario)
