"""A market order fills within its slippage. In a market of tokens with no decimals, bid at 10, a CCXT bot sells 3 at the market with the price 10, and the page then sells "all". In the control the bot gives no price, and the user types the amount."""

from browsing import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket

WHOLE = "T0/T1"


def scenario():
    with cluster("2s", *SMALL) as c:
        maker, owner = c.funded(maker="1000 T1 5 FEE", owner="10 T0 5 FEE")
        c.accepting()
        maker, app = Daemon(maker), App(owner)
        order(maker, "buy", 50, 10, market=WHOLE)
        until(lambda: book(app, WHOLE)["bid"] == "10", "bid")
        exchange = veilmarket(config(app))
        try:
            exchange.create_order(WHOLE, "market", "sell", 3, None if CONTROL else 10)
        except ccxt.InvalidOrder as error:
            check(False, f"a market sale of 3 at the bid of 10 raised {error!r}")
        with Page(app.url) as page:
            page.shows("#market-name", WHOLE)
            page.shows("#best", "10")
            page.click("label:has([name=side][value=sell])")
            page.fill("#order [name=amount]", "7" if CONTROL else "all")
            page.click("#place")
            page.shows("#outcomes", "×")
            said = page.text("#outcomes")
        check("Sold" in said, f"the page said {said!r}")
        return "both market orders sold"


main(scenario)
