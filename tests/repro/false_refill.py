"""An exchange says that a filled quote ran out of steps with nothing traded. The daemon must not put back more than is left of it. In the control the exchange is honest."""

from patient import *
from relaying import *
from taking import best_ask, take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        exchange = Relay(c) if CONTROL else Forging(c, Forging.OUT_OF_STEPS)
        quoted(Daemon(maker, *exchange.flags), ask(2000))
        for _ in range(5):
            if not within(5, lambda: best_ask(taker)):
                break
            take(taker)
        if not CONTROL and not exchange.hidden:
            raise Broken("the exchange told no lie")
        sold = taker.held()["ETH"]
        check(sold <= 1, f"one quote of 1 ETH, set once, sold {sold} ETH")
        return f"it sold {sold} ETH"


main(scenario)
