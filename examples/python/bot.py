"""Quotes both sides of two markets, leans against its position, and outlasts its daemon.

Start `veil wallet serve --trade-only` on a wallet with ETH, BTC, USDC and FEE. Give both the same
token, so that the bot can come back after the daemon has restarted:

    VEIL_TOKEN=... python bot.py http://127.0.0.1:7878
"""

import asyncio
import os
import sys
import uuid
from decimal import Decimal
from typing import Any

import aiohttp

# The middle price and the size of a quote.
MARKETS = {"ETH/USDC": (Decimal(2000), Decimal(1)), "BTC/USDC": (Decimal(60000), Decimal("0.1"))}
SPREAD = Decimal("0.005")
# A quote can move this far towards the other side without a new signature.
BAND = Decimal("0.002")
ROUND_SECONDS = 0.2
RECONNECT_SECONDS = 1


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


class Position:
    """What this bot's quotes have bought, up to the fill with the number `sequence`."""

    def __init__(self, sequence: int) -> None:
        self.sequence = sequence
        self.bought = dict.fromkeys(MARKETS, Decimal(0))

    async def follow(self, feed: aiohttp.ClientWebSocketResponse) -> None:
        # Reading also answers the daemon's pings, so nothing else may hold this loop up.
        async for message in feed:
            news = message.json()
            if news["type"] == "notice":
                print(news["message"], file=sys.stderr)
            elif news["type"] == "fill":
                self.sequence = news["sequence"]
                if news["name"] is not None and news["market"] in MARKETS:
                    amount = Decimal(news["base"]["amount"])
                    self.bought[news["market"]] += amount if news["side"] == "buy" else -amount
                    print(news["side"], amount, news["market"], "at", news["price"], flush=True)


async def read(wallet: aiohttp.ClientSession, path: str) -> Any:
    async with wallet.get(path, raise_for_status=True) as response:
        return await response.json()


async def trade(wallet: aiohttp.ClientSession, position: Position) -> None:
    """Quotes until the feed closes. The quotes go with it, also if this program dies or hangs."""
    query = f"quiet=true&cancel_on_disconnect=true&after={position.sequence}"
    async with wallet.ws_connect(f"/feed?{query}") as feed, asyncio.TaskGroup() as tasks:
        following = tasks.create_task(position.follow(feed))
        # The feed starts with the fills that were missed. Prices must wait for the last of them.
        while not following.done():
            missed = await read(wallet, f"/fills?after={position.sequence}&limit=0")
            if missed["up_to_date"] and not missed["more"]:
                break
            await asyncio.sleep(ROUND_SECONDS)
        while not following.done():
            wanted = [it for market in MARKETS for it in quotes(market, position.bought[market])]
            call = {"request_id": str(uuid.uuid4()), "set": wanted}
            async with wallet.post("/quotes", json=call) as response:
                answer = await response.json()
            # The next round sets every quote again, so a failure needs no more than a mention.
            for result in answer.get("results") or [answer["error"]]:
                if result["message"]:
                    print(result["message"], file=sys.stderr)
            await asyncio.sleep(ROUND_SECONDS)


async def main(url: str) -> None:
    headers = {"Authorization": f"Bearer {os.environ['VEIL_TOKEN']}"}
    async with aiohttp.ClientSession(url, headers=headers) as wallet:
        position = Position((await read(wallet, "/fills?limit=0"))["last"])
        while True:
            try:
                await trade(wallet, position)
            except* (aiohttp.ClientError, TimeoutError) as errors:
                print("connecting again:", errors.exceptions[0], file=sys.stderr)
            await asyncio.sleep(RECONNECT_SECONDS)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
