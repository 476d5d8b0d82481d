"""`rotate-key authority` fails on a node that is down, an exchange is added, and the rotation is rerun: a confirmed cancel must hold."""

from fleet import *


def scenario():
    with fleet(gateway=2) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="1000 USDC 1 FEE")
        c.stop("gateway-1")
        if not CONTROL:
            say("first run:", c.operator("rotate-key", "authority", must=False).message[:60])
        c.start("gateway-1")
        c.ready(*c.add(exchange=3), "gateway-1")
        c.trading()

        alice("sell", 1, "ETH/USDC", "--price", 200)
        c.operator("rotate-key", "authority")
        listed, cancel = alice("orders")["orders"], alice.attempt("cancel", "--all")
        say(
            f"after the rotation Alice has {len(listed)} open orders, and `cancel --all` is {cancel['outcome']}"
        )
        filled = bob("buy", 1, "ETH/USDC", "--price", 200, "--ioc")["filled"]
        check(
            cancel.code or filled == "0",
            f"`cancel --all` was done, and then {filled} ETH of the order filled",
        )
        return "the order was listed and cancelled"


main(scenario)
