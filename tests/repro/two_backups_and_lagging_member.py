"""An exchange's leader hangs and misses a cancel. The other two members then die, and it wakes with the order in its memory. The cancel must hold. In the control the hung member is restarted instead."""

from fleet import *
from patient import steadily
from taking import best_ask, take


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        order = steadily(maker, "sell", 1, "ETH/USDC", "--price", 1900)["id"]
        steadily(maker, "sell", "0.2", "ETH/USDC", "--price", 2000)
        hung = c.leader("exchange")["name"]
        c.signal(signal.SIGSTOP, hung)
        steadily(maker, "cancel", order)
        c.kill(*(name for name in c.named("exchange") if name != hung))
        if CONTROL:
            c.kill(hung)
            c.start(hung)
        else:
            c.signal(signal.SIGCONT, hung)
        check(within(60, lambda: best_ask(taker) == "2000"), "the book does not show what rests")
        bought = take(taker)
        check(bought == "0.2", f"only 0.2 ETH were still for sale, and {bought} were sold")
        return "the cancel held"


main(scenario)
