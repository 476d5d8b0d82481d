"""The typed client's feed ends only with `Unavailable`. A bot reads it with a timeout, and one read times out. It must still get the next fill, or an error. In the control no read times out."""

import asyncio
from contextlib import suppress

from clients_common import *

use_client()
import veilmarket


async def play(maker, taker):
    url = f"http://127.0.0.1:{maker.port}"
    async with veilmarket.Wallet(url, maker.token) as wallet, wallet.feed() as feed:
        await wallet.set_quotes([ask(2000)])
        with suppress(TimeoutError):
            for _ in range(0 if CONTROL else 100):
                await asyncio.wait_for(anext(feed), 0.1)
        take(taker, "buy", 1, 2000)
        with suppress(veilmarket.Unavailable):
            async with asyncio.timeout(20):
                async for message in feed:
                    if message["type"] == "fill":
                        return
            check(
                False,
                "after one read had timed out, the feed ended with no error and without the fill",
            )


def scenario():
    with cluster("1s", *SMALL) as c:
        asyncio.run(play(*map(Daemon, c.funded(maker="10 ETH 5 FEE", taker="90000 USDC 5 FEE"))))
        return "the feed went on"


main(scenario)
