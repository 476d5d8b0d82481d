"""An exchange's member starts on an empty disk while the others are down. It cannot know the book, so it must not report 0 open orders (M2). In the control the others run."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        alice("sell", 1, "ETH/USDC", "--price", 2000)
        name = "exchange-0"
        c.kill(*([name] if CONTROL else c.named("exchange")))
        c.wipe(name), c.start(name)
        if CONTROL:
            c.ready(name)
        else:
            until(lambda: "an answer from members" in c.http(name, "/ready")[1], "a waiting member")
        lines = c.http(name, "/metrics")[1].splitlines()
        say([it for it in lines if it.startswith(("veil_exchange", "veil_ready"))])
        check(
            "veil_exchange_open_orders 0" not in lines,
            "one order rests, and a member that has no data reports veil_exchange_open_orders 0",
        )
        return "no unknown figure was shown as zero"


main(scenario)
