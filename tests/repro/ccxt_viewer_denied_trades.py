"""A list of trades that the wallet cannot confirm raises `ExchangeNotAvailable`. A bookkeeper reads a watching folder's trades while the exchange is down. It must get them, or that error. In the control the exchange keeps running."""

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("2s", *SMALL) as c:
        owner, taker = c.funded(owner="10 ETH 5 FEE", taker="90000 USDC 5 FEE")
        owner("sell", 1, MARKET, "--price", 2000)
        taker("buy", 1, MARKET, "--price", 2000)
        viewer = Wallet(c, "viewer")
        viewer("watch", stdin=owner("view-key")["view_key"])
        daemon = Daemon(viewer)
        books = veilmarket(config(daemon))
        books.load_markets()
        CONTROL or c.kill(*c.nodes("exchange"))
        until(lambda: daemon.get("/fills")["up_to_date"] == CONTROL, "steady answer")
        try:
            return f"it listed {len(books.fetch_my_trades())} trade"
        except ccxt.ExchangeNotAvailable:
            return "it was told to try again"
        except ccxt.AuthenticationError as error:
            check(False, f"`fetch_my_trades` raised {type(error).__name__}: {error}")


main(scenario)
