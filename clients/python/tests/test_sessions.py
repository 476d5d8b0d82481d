"""Nothing that belongs to a feed with cancel on disconnect is placed after that feed has ended."""

import asyncio
from contextlib import AsyncExitStack
from typing import Any

import pytest
from harness import MARKET, PATIENCE_SECONDS, TOKEN, Daemon

from veilmarket import Refused, Wallet
from veilmarket.client import NoOutcome, new_request_id


async def sell(wallet: Wallet) -> str:
    terms: Any = {"market": MARKET, "side": "sell", "amount": "1", "price": "9000"}
    return (await wallet.place(request_id=new_request_id(), **terms))["status"]


def settings(daemon: Daemon) -> tuple[str, str, float, float]:
    return daemon.config()["urls"]["api"], TOKEN, PATIENCE_SECONDS, PATIENCE_SECONDS


def test_a_new_connection_places_nothing_for_a_feed_that_has_ended(daemon: Daemon) -> None:
    async def run() -> None:
        async with Wallet(*settings(daemon)) as wallet:
            async with wallet.feed(cancel_on_disconnect=True):
                pass
            # The feed had the only connection, so this call opens another.
            with pytest.raises(Refused, match="cancel on disconnect"):
                await sell(wallet)
            await wallet.cancel(request_id=new_request_id(), all=True)

    asyncio.run(run())


def test_a_repeat_does_not_move_into_a_later_feed(daemon: Daemon) -> None:
    feeds = AsyncExitStack()

    class Unlucky(Wallet):
        """Its first attempt is lost, and it has another feed before it repeats that."""

        has_lost_one = False

        async def _attempt(self, *call: Any) -> Any:
            if self.has_lost_one:
                return await super()._attempt(*call)
            self.has_lost_one = True
            await feeds.aclose()
            await feeds.enter_async_context(self.feed(cancel_on_disconnect=True))
            raise NoOutcome("the wallet did not answer")

    async def run() -> None:
        async with Unlucky(*settings(daemon)) as wallet, feeds:
            await feeds.enter_async_context(wallet.feed(cancel_on_disconnect=True))
            with pytest.raises(Refused, match="cancel on disconnect"):
                await sell(wallet)

    asyncio.run(run())
