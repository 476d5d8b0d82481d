"""A power cut suspends two orders. The owner resumes one on the page and one with the Python client, and each call resumes only the order that it names."""

import asyncio

from browsing import *


async def resume(app, id):
    from veilmarket import Wallet

    async with Wallet(f"http://127.0.0.1:{app.port}", app.token) as wallet:
        return await wallet.resume([id])


def scenario():
    with cluster("1s", *SMALL) as c:
        app = App(*c.funded(owner="10 ETH 5 FEE"))
        c.accepting()
        first, second = (order(app, "sell", 1, price)["id"] for price in (2000, 2001))
        statuses = lambda: [app.get(f"/orders/{id}")["status"] for id in (first, second)]
        sequencers = c.nodes("sequencer")
        c.cut_power(*sequencers)
        c.start(*sequencers)
        until(lambda: statuses() == ["suspended"] * 2, "suspension")
        c.accepting()
        with Page(app.url) as page:
            page.shows("#list", "Resume")
            page.click("#list tr:has-text('2,000') button:text-is('Resume')")
            page.shows("#outcomes", "×")
            said = page.text("#outcomes")
        check(statuses() == ["open", "suspended"], f"the page said {said!r}: {statuses()}")
        asyncio.run(resume(app, second))
        check(statuses() == ["open"] * 2, f"after the client's call they are {statuses()}")
        return "each order was resumed by its own call"


use_client()
main(scenario)
