"""Quotes both sides of two markets, and leans against its position.

Start `veil wallet serve --trade-only` on a wallet with ETH, BTC, USDC and FEE. Then:

    VEIL_TOKEN=... python bot.py http://127.0.0.1:7878
"""

import asyncio
import os
import sys
import uuid
from decimal import Decimal

import aiohttp

# The middle price and the size of a quote.
MARKETS = {"ETH/USDC": (Decimal(2000), Decimal(1)), "BTC/USDC": (Decimal(60000), Decimal("0.1"))}
SPREAD = Decimal("0.005")
# A quote can move this far towards the other side without a new signature.
BAND = Decimal("0.002")
ROUND_SECONDS = 0.2


def quotes(market: str, bought: Decimal) -> list[dict[str, str]]:
    middle, size = MARKETS[market]
    middle *= 1 - SPREAD * bought / size
    return [
        {
            "name": f"{market} {side}",
            "market": market,
            "side": side,
            "amount": str(size),
            "price": f"{middle * (1 + sign * SPREAD):.2f}",
            "limit": f"{middle * (1 + sign * (SPREAD - BAND)):.2f}",
        }
        for side, sign in (("buy", -1), ("sell", 1))
    ]


async def follow(feed: aiohttp.ClientWebSocketResponse, bought: dict[str, Decimal]) -> None:
    async for message in feed:
        news = message.json()
        if news["type"] == "fill" and news["name"] is not None:
            amount = Decimal(news["base"]["amount"])
            bought[news["market"]] += amount if news["side"] == "buy" else -amount
            print(news["side"], amount, news["market"], "at", news["price"], flush=True)


async def main(url: str) -> None:
    headers = {"Authorization": f"Bearer {os.environ['VEIL_TOKEN']}"}
    bought = dict.fromkeys(MARKETS, Decimal(0))
    async with (
        aiohttp.ClientSession(url, headers=headers) as wallet,
        # If this program dies, its quotes go with it.
        wallet.ws_connect("/feed?quiet=true&cancel_on_disconnect=true") as feed,
    ):
        following = asyncio.create_task(follow(feed, bought))
        while not following.done():
            wanted = [quote for market in MARKETS for quote in quotes(market, bought[market])]
            call = {"request_id": str(uuid.uuid4()), "set": wanted}
            async with wallet.post("/quotes", json=call) as response:
                answer = await response.json()
            # The next round sets every quote again, so a failure needs no more than a mention.
            for result in answer.get("results") or [answer["error"]]:
                if result["message"]:
                    print(result["message"], file=sys.stderr)
            await asyncio.sleep(ROUND_SECONDS)
    sys.exit("the feed has closed")


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
