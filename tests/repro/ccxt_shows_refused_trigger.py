"""A CCXT bot has a stop at 1800. It asks for 1950 under the same `clientOrderId`, which is refused. From then on every
reading says that its stop is at 1950, and the bid falls to 1900 with nothing sold. Likewise a plain order shows the trigger
of a stop that was refused before it. With `control` each refused call has an id of its own."""

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("1s", *SMALL) as c:
        maker, bot = map(Daemon, c.funded(maker="90000 USDC 5 FEE", bot="10 ETH 5 FEE"))
        order(maker, "buy", 5, 1900)
        best = order(maker, "buy", 5, 2000)
        exchange = veilmarket(config(bot))

        def sell(amount, price, id, **params):
            return exchange.create_limit_sell_order(
                MARKET, amount, price, params | {"clientOrderId": id}
            )

        def refused(amount, price, id, **params):
            with suppress(ccxt.InvalidOrder, ccxt.InsufficientFunds):
                sell(amount, price, f"other {id}" if CONTROL else id, **params)
                raise Broken("it was not refused")

        stop = sell(1, 1700, "stop", stopLossPrice=1800)
        refused(100 if CONTROL else 1, 1700, "stop", stopLossPrice=1950)
        refused(1, 2200, "exit", triggerPrice=2200)
        plain = sell(1, 2200, "exit")
        maker.post("/cancel", id=best["id"])
        time.sleep(3)
        stop, plain = (exchange.fetch_order(it["id"]) for it in (stop, plain))
        check(
            (stop["triggerPrice"], plain["triggerPrice"]) == (1800, None),
            f"at a bid of {book(maker)['bid']}, the stop at {stop['info']['stop']} is shown as {stop['status']} with "
            f"triggerPrice {stop['triggerPrice']}, and an order that is no stop with triggerPrice {plain['triggerPrice']}",
        )
        return "the refused calls changed nothing"


main(scenario)
