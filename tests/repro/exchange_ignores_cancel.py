"""An exchange sends the sequencers a cancelled order again, and a match of it. That must not trade, though its match of an open order does. In the control the cancel is `--hard`."""

from false_exchange import *
from losing import Lossy
from patient import *

CONTROL = sys.argv[1:] == ["control"]
ETH, USDC = 10**8, 10**6


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="5000 USDC 5 FEE")
        link = Lossy(c)

        def rest(amount):
            """An order's id, and the `Open` that the exchange has kept."""
            sell = ("sell", amount, "ETH/USDC", "--price", 2000, "--request-id", amount)
            with link.delaying(maker, *sell) as child:
                kept = link.held[0]
            finish(child)
            return steadily(maker, *sell)["id"], kept

        order, cancelled = rest("1")
        _, standing = rest("0.25")
        steadily(maker, "cancel", order, *["--hard"] * CONTROL)
        link.lose(taker, "buy", 2, "ETH/USDC", "--price", 2000)
        bid, exchange = link.held[0], FalseExchange(c)
        exchange.log(opening(bid), opening(cancelled))
        exchange.log(
            match(cancelled, bid, ETH, 2000 * USDC), match(standing, bid, ETH // 4, 500 * USDC)
        )
        if not (sold := 10 - maker.held()["ETH"]):
            raise Broken("the sequencers took no match at all")
        check(sold == Decimal("0.25"), f"the cancelled order traded, and {sold} ETH were sold")
        return "the cancel held"


main(scenario)
