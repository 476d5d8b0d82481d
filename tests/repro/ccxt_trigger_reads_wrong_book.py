"""A `triggerPrice` that the market has already reached raises `OrderImmediatelyFillable`. A bot names an `exchange` that is not the market's home. The bid is 2000 at home and 1900 there, and the bot's sale has a trigger of 1950. It must not trade at once. In the control the bid is 1900 at home too."""

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("2s", *SMALL, "--exchanges", 2) as c:
        bot, maker = map(Daemon, c.funded(bot="10 ETH 5 FEE", maker="90000 USDC 5 FEE"))
        other = c.exchanges()[1]["name"]
        order(maker, "buy", 1, 1900 if CONTROL else 2000)
        order(maker, "buy", 1, 1900, exchange=other)
        params = {"triggerPrice": 1950, "exchange": other}
        try:
            veilmarket(config(bot)).create_order(MARKET, "limit", "sell", 1, 1800, params)
        except ccxt.OrderImmediatelyFillable:
            return "the order was refused"
        sold = within(5, lambda: sold_at(bot, 1900))
        check(not sold, f"the order was not refused, and at once sold {sold} ETH at 1900")
        return "the order waited"


main(scenario)
