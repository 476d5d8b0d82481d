"""An exchange's member starts while the sequencers are down. It cannot know the book, so it must not report 0 open orders (M2). In the control they run."""

from fleet import *
from patient import steadily

NAME = "exchange-0"


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        steadily(alice, "sell", 1, "ETH/USDC", "--price", 2000)
        reports = lambda count: (
            f"veil_exchange_open_orders {count}" in c.http(NAME, "/metrics")[1].splitlines()
        )
        until(lambda: reports(1), "metric of the order")
        c.kill(NAME, *([] if CONTROL else c.named("sequencer")))
        c.start(NAME)
        until(lambda: c.http(NAME, "/ready")[0] == (200 if CONTROL else 503), "started member")
        check(
            not within(3, lambda: reports(0)),
            "one order rests, and a member that lacks the book reports none",
        )
        return "no unknown figure was shown as zero"


main(scenario)
