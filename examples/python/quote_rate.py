"""Requotes through `veil wallet serve` at a fixed rate, and times each call from when it was due.

The wallet needs T0, T1, T2 and FEE. At the end, the book must show the last prices that were set,
and the feed must have had every fill that the taker got. Both daemons need the same token.
"""

import argparse
import asyncio
import json
import os
import random
import time
import uuid
from typing import Any

import aiohttp

MARKETS = ("T0/T2", "T1/T2")
MIDDLE = 10_000
BAND = 1_000


class Maker:
    def __init__(self, wallet: aiohttp.ClientSession, options: argparse.Namespace) -> None:
        self.wallet, self.options = wallet, options
        self.places = [
            (market, side, level)
            for level in range(options.levels)
            for market in MARKETS
            for side in ("buy", "sell")
        ]
        self.refused = 0

    def quote(self, market: str, side: str, level: int, turn: int) -> dict[str, str]:
        # Never the same price twice in a row, which would be answered without the exchange.
        away = 100 + 20 * level + 2 * random.randrange(50) + turn % 2
        sign = 1 if side == "sell" else -1
        return {
            "name": f"{market} {side} {level}",
            "market": market,
            "side": side,
            # Another size needs new signatures.
            "amount": str(100 - turn % 2 if self.options.sign else 100),
            "price": str(MIDDLE + sign * away),
            "limit": str(MIDDLE - sign * BAND),
        }

    async def call(self, number: int, due: float) -> float:
        turn, first = divmod(number * self.options.batch, len(self.places))
        places = self.places[first : first + self.options.batch]
        body = {"request_id": str(uuid.uuid4()), "set": [self.quote(*it, turn) for it in places]}
        async with self.wallet.post("/quotes", json=body, raise_for_status=True) as response:
            results = (await response.json())["results"]
        self.refused += sum(result["outcome"] != "done" for result in results)
        return time.perf_counter() - due

    async def set_all(self) -> None:
        assert len(self.places) % self.options.batch == 0, "--batch must divide 4 times --levels"
        for number in range(len(self.places) // self.options.batch):
            await self.call(number, 0)

    async def keep_pace(self, started: float) -> list[float]:
        calls, per_second = [], self.options.rate // self.options.batch
        first = len(self.places) // self.options.batch
        for number in range(per_second * self.options.seconds):
            due = started + number / per_second
            await asyncio.sleep(due - time.perf_counter())
            calls.append(asyncio.create_task(self.call(first + number, due)))
        return await asyncio.gather(*calls)

    async def get(self, path: str) -> Any:
        async with self.wallet.get(path, raise_for_status=True) as response:
            return await response.json()

    async def check_books(self) -> None:
        quotes = (await self.get("/quotes"))["quotes"]
        assert len(quotes) == len(self.places)
        for market in MARKETS:
            book = await self.get(f"/book?market={market}")
            for side, field, best in (("buy", "bid", max), ("sell", "ask", min)):
                own = (it for it in quotes if (it["market"], it["side"]) == (market, side))
                assert int(book[field]) == best(int(it["price"]) for it in own), book


async def take(url: str, headers: dict[str, str], calls: asyncio.Future[list[float]]) -> set[str]:
    """Sweeps a few quotes at a time until the calls are over, and returns the receipts."""
    receipts: set[str] = set()
    async with aiohttp.ClientSession(url, headers=headers) as wallet:
        while not calls.done():
            side, price = random.choice([("buy", 2 * MIDDLE), ("sell", 1)])
            order = {
                "request_id": str(uuid.uuid4()),
                "market": random.choice(MARKETS),
                "side": side,
                "amount": str(random.randint(1, 400)),
                "price": str(price),
                "ioc": True,
                "fills": 16,
            }
            async with wallet.post("/orders", json=order) as response:
                answer = await response.json()
            receipts.update(fill["receipt"] for fill in answer.get("fills", []))
            await asyncio.sleep(0.05)
    return receipts


async def follow(feed: aiohttp.ClientWebSocketResponse, receipts: list[str]) -> None:
    async for message in feed:
        if (news := message.json())["type"] == "fill":
            receipts.append(news["receipt"])


async def main(options: argparse.Namespace) -> None:
    headers = {"Authorization": f"Bearer {os.environ['VEIL_TOKEN']}"}
    async with (
        aiohttp.ClientSession(options.url, headers=headers) as wallet,
        wallet.ws_connect("/feed?quiet=true") as feed,
    ):
        maker = Maker(wallet, options)
        told: list[str] = []
        following = asyncio.create_task(follow(feed, told))
        await maker.set_all()
        started = time.perf_counter()
        calls = asyncio.create_task(maker.keep_pace(started))
        traded = await take(options.taker, headers, calls) if options.taker else set()
        took = sorted(await calls)
        rate = len(took) * options.batch / (time.perf_counter() - started)
        await maker.set_all()
        await maker.check_books()
        await asyncio.sleep(1)
        assert sorted(told) == sorted(traded), (len(told), len(traded))
        following.cancel()
    parts = {"p50_ms": 0.5, "p90_ms": 0.9, "p99_ms": 0.99, "max_ms": 1}
    times = {name: round(1000 * took[int(at * (len(took) - 1))], 1) for name, at in parts.items()}
    counts = {"quotes_per_s": round(rate), "refused": maker.refused, "fills": len(traded)}
    print(json.dumps(counts | times))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--rate", type=int, default=2000, help="quotes a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--levels", type=int, default=10, help="on each side of each market")
    parser.add_argument("--batch", type=int, default=10, help="quotes in a call")
    parser.add_argument("--sign", action="store_true", help="change the size every time too")
    parser.add_argument("--taker", metavar="URL", help="another wallet, to trade with the quotes")
    asyncio.run(main(parser.parse_args()))
