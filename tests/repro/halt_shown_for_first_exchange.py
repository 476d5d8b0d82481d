"""A market is halted, and an exchange is added. The operator's report must not call the market halted while it trades."""

from fleet import *


def scenario():
    with fleet(exchange=1, sequencer=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="1000 USDC 1 FEE")
        if CONTROL:
            c.ready(*c.add(exchange=1))
        c.operator("market", "ETH/USDC", "--halt")
        if not CONTROL:
            c.ready(*c.add(exchange=1))
        c.trading()
        shown = c.operator("market", "ETH/USDC")
        alice.attempt("sell", 1, "ETH/USDC", "--price", 200, "--exchange", "exchange-1")
        filled = bob.attempt(
            "buy", 1, "ETH/USDC", "--price", 200, "--ioc", "--exchange", "exchange-1"
        ).json.get("filled", "0")
        check(
            not shown["halted"] or filled == "0",
            f"`operator market` says halted with no warning ({shown.err!r}), and {filled} ETH traded",
        )
        return "the report is true"


main(scenario)
