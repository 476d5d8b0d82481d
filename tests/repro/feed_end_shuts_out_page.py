"""A bot's feed with cancel on disconnect closes while the page is open on the same daemon. The page must still place orders, and so must a bot that names its new feed. In the control the first feed has no cancel on disconnect."""

import asyncio

from browsing import *


async def sell_under_new_feed(app):
    from veilmarket import Wallet

    async def read(feed):
        async for _ in feed:
            pass

    async with Wallet(f"http://127.0.0.1:{app.port}", app.token) as wallet:
        for attempt in "first", "second":
            async with wallet.feed(cancel_on_disconnect=not CONTROL) as feed:
                reading = asyncio.create_task(read(feed))
                await wallet.place(
                    request_id=attempt, market=MARKET, side="sell", amount="1", price="3000"
                )
                reading.cancel()
                await asyncio.wait([reading])


def scenario():
    with cluster("2s", *SMALL) as c:
        maker, owner = c.funded(maker="9000 USDC 5 FEE", owner="10 ETH 5 FEE")
        c.accepting()
        maker, app = Daemon(maker), App(owner)
        order(maker, "buy", 2, 2000)
        with Page(app.url) as page:
            page.shows("#best", "2,000")
            asyncio.run(sell_under_new_feed(app))
            page.click("label:has([name=side][value=sell])")
            page.fill("#order [name=amount]", "1")
            page.click("#place")
            page.shows("#outcomes", "×")
            said = page.text("#outcomes")
        check("Sold" in said, f"the page said {said!r}")
        return "the page traded after a bot's feed had ended"


use_client()
main(scenario)
