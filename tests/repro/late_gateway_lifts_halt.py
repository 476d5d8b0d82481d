"""An exchange's data disk goes back to a snapshot from before a halt, and its gateway starts after it. The halt must hold,
as `keys/market-rules` has it (E6). In the control the gateway stays up."""

from snapshots import *


def scenario():
    with one_order() as (c, exchange):
        c.operator("market", "ETH/USDC", "--lot", "0.5")
        with exchange.stopped():
            exchange.save()
        saved = exchange.folder / "keys/market-rules"
        before = until(lambda: saved.exists() and saved.read_bytes(), "saved rules")
        c.operator("market", "ETH/USDC", "--halt")
        until(lambda: saved.read_bytes() != before, "saved halt")
        late = [] if CONTROL else ["gateway-0"]
        c.stop(EXCHANGE, *late)
        rules = saved.read_bytes()
        exchange.go_back()
        saved.write_bytes(rules)  # The keys are on another disk.
        c.start(EXCHANGE), exchange.serving(), c.start(*late), c.trading()
        c.blocks(3)
        check(c.operator("market", "ETH/USDC")["halted"], "the halt was lifted")
        if not exchange.maker.attempt("sell", 1, "ETH/USDC", "--price", 2000).code:
            check(False, f"the market traded {take(exchange.taker)} ETH")
        return "the halt held"


main(scenario)
