"""A CCXT bot shares a daemon with a maker that uses cancel on disconnect. The maker stops, which also ends the bot's stop.

From then on every order of the bot is refused as `InvalidOrder`, for as long as it runs, although it never had such a feed.
With `control`, the maker's feed has no cancel on disconnect."""

from clients_common import *

use_client()

import ccxt
from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("500ms", *SMALL) as c:
        (alice,) = c.funded(alice="10 ETH 1 FEE")
        token = alice("token", "add", "bot", "--market", "ETH/USDC,min-sell=1000")["token"]
        daemon = Daemon(alice)
        bot = veilmarket(config(daemon, token=token))
        protect = lambda: bot.create_order(
            MARKET, "limit", "sell", 1, 1700, {"stopLossPrice": 1800}
        )
        first = protect()

        feed = Feed(daemon) if CONTROL else Guard(daemon)
        daemon.quote(ask(2100))
        feed.close()
        time.sleep(2)
        print("the bot's stop is", bot.fetch_order(first["id"])["status"])

        errors, end = [], time.monotonic() + 20
        while time.monotonic() < end:
            try:
                protect()
                return "the bot could place its stop again"
            except ccxt.BaseError as error:
                errors.append(f"{type(error).__name__}: {error}")
                time.sleep(1)
        # A new connection can place it, so nothing is wrong with the order or the cluster.
        veilmarket(config(daemon, token=token)).create_order(MARKET, "limit", "sell", 1, 2500)
        check(
            False,
            f"for 20 s after another program's feed had closed, all {len(errors)} orders of the CCXT bot "
            f"were refused: {errors[-1]}",
        )


main(scenario)
