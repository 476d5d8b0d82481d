"""A trader's clock is an hour ahead, or an hour behind. CCXT, the typed client and the page must still place orders.

Each dates the request ids that it makes, and those must go by the sequencers' clock. In the control the clock is right.
"""

import asyncio
from unittest.mock import patch

from browsing import *

use_client()
from veilmarket import Wallet
from veilmarket.ccxt import blocking

SALE = {"market": MARKET, "side": "sell", "amount": "0.1", "price": "2000", "ioc": True}


def sell_by_ccxt(app):
    blocking.veilmarket(config(app)).create_order(MARKET, "market", "sell", 0.1)


def sell_by_typed_client(app):
    async def sell():
        async with Wallet(f"http://127.0.0.1:{app.port}", app.token) as wallet:
            await wallet.balance()
            await wallet.place(**SALE)
            await wallet.place(request_id=wallet.new_request_id(), **SALE)

    asyncio.run(sell())


def scenario():
    with cluster("2s", *SMALL) as c:
        maker, owner = c.funded(maker="9000 USDC 5 FEE", owner="10 ETH 5 FEE")
        c.accepting()
        maker, app = Daemon(maker), App(owner)
        order(maker, "buy", 2, 2000)
        true_ns = time.time_ns
        for ahead in (0,) if CONTROL else (3600, -3600):
            for sell in sell_by_ccxt, sell_by_typed_client:
                try:
                    with patch("time.time_ns", lambda ahead=ahead: true_ns() + ahead * 10**9):
                        sell(app)
                except Exception as error:
                    check(False, f"{ahead} s ahead, {sell.__name__} raised {error!r}")
            with Page(app.url) as page:
                page.shows("#best", "2,000")
                page(f"page.clock.setSystemTime(Date.now() + {ahead}e3)")
                # The page reads the wallet all the time.
                time.sleep(3)
                page.click("label:has([name=side][value=sell])")
                page.fill("#order [name=amount]", "0.1")
                page.click("#place")
                page.shows("#outcomes", "×")
                said = page.text("#outcomes")
            check("Sold" in said, f"{ahead} s ahead, the page said {said!r}")
        return "every client traded"


main(scenario)
