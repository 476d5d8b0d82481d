"""The daemon says when a balance or a list of fills is not up to date. CCXT's calls must not pass those on as facts. The daemon is cut off from the gateway and the exchange, and its order sells meanwhile. In the control it is not cut off."""

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket

from cuttable import address


def unless_unavailable(call):
    try:
        return call()
    except ccxt.NetworkError:
        return None


def scenario():
    with cluster("1s", *SMALL) as c, Cable() as cable:
        bot, taker = c.funded(bot="10 ETH 5 FEE", taker="90000 USDC 5 FEE")
        with cable.plugged():
            bot = Daemon(bot)
        taker, exchange = Daemon(taker), veilmarket(config(bot, timeout=30000))
        exchange.create_order(MARKET, "limit", "sell", 1, 2000)
        for ledger in c.nodes("ledger"):
            cable.spare(address(ledger))
        with cable.cut(not CONTROL):
            take(taker, "buy", 1, 2000)
            time.sleep(3)
            trades = unless_unavailable(exchange.fetch_my_trades)
            check(trades != [], "fetch_my_trades gave no trades and no error, 3 s after a sale")
            if balance := unless_unavailable(exchange.fetch_balance):
                check(
                    balance["ETH"] == {"total": 9, "free": 9, "used": 0},
                    f"with 9 ETH and no order, fetch_balance gave {balance['ETH']} and no error",
                )
        return "no stale read was passed on"


main(scenario)
