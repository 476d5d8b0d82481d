"""Quotes both sides of two markets, leans against its position, and outlasts its daemon.

Install `clients/python` with pip, and start `veil wallet serve --trade-only` on a wallet with ETH,
BTC, USDC and FEE. Give both the same token, so that the bot can come back after a restart:

    VEIL_TOKEN=... python bot.py http://127.0.0.1:7878
"""

import asyncio
import os
import sys
from collections.abc import AsyncIterator
from decimal import Decimal

from veilmarket import Wallet, WalletError
from veilmarket.schemas import Message, NewQuote, SideName

# The middle price and the size of a quote.
MARKETS = {"ETH/USDC": (Decimal(2000), Decimal(1)), "BTC/USDC": (Decimal(60000), Decimal("0.1"))}
SPREAD = Decimal("0.005")
# A quote can move this far towards the other side without a new signature.
BAND = Decimal("0.002")
SIGNS: dict[SideName, int] = {"buy": -1, "sell": 1}
ROUND_SECONDS = 0.2
RECONNECT_SECONDS = 1


def quotes(market: str, bought: Decimal) -> list[NewQuote]:
    middle, size = MARKETS[market]
    middle *= 1 - SPREAD * bought / size
    return [
        {
            "name": f"{market} {side}",
            "market": market,
            "side": side,
            "amount": str(size),
            # Anyone can see this, so it must not follow the position.
            "show": str(size / 2),
            "price": f"{middle * (1 + sign * SPREAD):.2f}",
            "limit": f"{middle * (1 + sign * (SPREAD - BAND)):.2f}",
        }
        for side, sign in SIGNS.items()
    ]


class Position:
    """What this bot's quotes have bought, up to the fill with the number `sequence`."""

    def __init__(self, sequence: int) -> None:
        self.sequence = sequence
        self.bought = dict.fromkeys(MARKETS, Decimal(0))

    async def follow(self, feed: AsyncIterator[Message]) -> None:
        # Reading also answers the daemon's pings, so nothing else may hold this loop up.
        async for news in feed:
            if news["type"] == "notice":
                print(news["message"], file=sys.stderr)
            elif news["type"] == "fill":
                self.sequence = news["sequence"]
                if news["name"] is not None and news["market"] in MARKETS:
                    amount = Decimal(news["base"]["amount"])
                    self.bought[news["market"]] += amount if news["side"] == "buy" else -amount
                    print(news["side"], amount, news["market"], "at", news["price"], flush=True)


async def trade(wallet: Wallet, position: Position) -> None:
    """Quotes until the feed closes. The quotes go with it, also if this program dies or hangs."""
    opening = wallet.feed(after=position.sequence, quiet=True, cancel_on_disconnect=True)
    async with opening as feed, asyncio.TaskGroup() as tasks:
        tasks.create_task(position.follow(feed))
        # The feed starts with the fills that were missed. Prices must wait for the last of them.
        while True:
            missed = await wallet.fills(after=position.sequence, limit=0)
            if missed["up_to_date"] and not missed["more"]:
                break
            await asyncio.sleep(ROUND_SECONDS)
        while True:
            await requote(wallet, position)
            await asyncio.sleep(ROUND_SECONDS)


async def requote(wallet: Wallet, position: Position) -> None:
    """The next round sets every quote again, so a failure needs no more than a mention."""
    wanted = [quote for market in MARKETS for quote in quotes(market, position.bought[market])]
    try:
        for result in (await wallet.set_quotes(wanted))["results"]:
            if result["message"]:
                print(result["message"], file=sys.stderr)
    except WalletError as error:
        print(error, file=sys.stderr)


async def main(url: str) -> None:
    async with Wallet(url, os.environ["VEIL_TOKEN"]) as wallet:
        position = Position((await wallet.fills(limit=0))["last"])
        while True:
            try:
                await trade(wallet, position)
            except* WalletError as errors:
                print("connecting again:", errors.exceptions[0], file=sys.stderr)
            await asyncio.sleep(RECONNECT_SECONDS)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
