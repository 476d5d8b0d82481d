"""Sends immediate orders through `veil wallet serve` at a fixed rate, timed from when each was due.

Both wallets need T0, T2 and FEE, and both daemons the same token. Every order must fill, and the
taker's record must end with just those fills.
"""

import argparse
import asyncio
import gc
import json
import os
import time
import uuid
from typing import Any

import aiohttp

FILLS_A_QUOTE = 2048
PRICES = {"buy": "10050", "sell": "9950"}


async def call(wallet: aiohttp.ClientSession, path: str, body: Any = None) -> Any:
    async with wallet.request("POST" if body else "GET", path, json=body) as response:
        answer = await response.json()
        assert response.status == 200, answer
        return answer


async def quote(maker: aiohttp.ClientSession, orders: int) -> None:
    """Puts up enough on both sides for so many orders."""
    for level in range(orders // (2 * FILLS_A_QUOTE) + 1):
        terms = {"market": "T0/T2", "amount": "100000", "fills": FILLS_A_QUOTE, "expires": "50m"}
        quotes = [
            terms | {"name": f"{side} {level}", "side": side, "price": price}
            for side, price in (("sell", PRICES["buy"]), ("buy", PRICES["sell"]))
        ]
        done = await call(maker, "/quotes", {"request_id": str(uuid.uuid4()), "set": quotes})
        assert all(result["outcome"] == "done" for result in done["results"]), done


async def take(taker: aiohttp.ClientSession, numbers: range, due: float) -> float:
    sides = [("buy", "sell")[number % 2] for number in numbers]
    terms = {"market": "T0/T2", "amount": "1", "ioc": True}
    orders = [
        terms | {"request_id": str(uuid.uuid4()), "side": side, "price": PRICES[side]}
        for side in sides
    ]
    if len(orders) == 1:
        done = [await call(taker, "/orders", orders[0])]
    else:
        results = (await call(taker, "/orders/batch", {"orders": orders}))["results"]
        done = [result["done"] or result for result in results]
    assert all(order.get("filled") == "1" for order in done), done
    return time.perf_counter() - due


async def keep_pace(
    taker: aiohttp.ClientSession, rate: int, seconds: int, batch: int
) -> list[float]:
    started, calls = time.perf_counter(), []
    for first in range(0, rate * seconds, batch):
        due = started + first / rate
        await asyncio.sleep(due - time.perf_counter())
        calls.append(asyncio.create_task(take(taker, range(first, first + batch), due)))
    return await asyncio.gather(*calls)


async def main(options: argparse.Namespace) -> None:
    headers = {"Authorization": f"Bearer {os.environ['VEIL_TOKEN']}"}
    async with (
        aiohttp.ClientSession(options.url, headers=headers) as taker,
        aiohttp.ClientSession(options.maker, headers=headers) as maker,
    ):
        orders = options.rate * (options.warm_up + options.seconds)
        await quote(maker, orders)
        before = (await call(taker, "/fills?limit=0"))["last"]
        first = await keep_pace(taker, options.rate, options.warm_up, options.batch)
        took = sorted(await keep_pace(taker, options.rate, options.seconds, options.batch))
        await asyncio.sleep(1)
        assert (await call(taker, "/fills?limit=0"))["last"] == before + orders
        await maker.delete("/quotes")
    parts = {"p50_ms": 0.5, "p90_ms": 0.9, "p99_ms": 0.99, "max_ms": 1}
    times = {name: round(1000 * took[int(at * (len(took) - 1))], 1) for name, at in parts.items()}
    print(json.dumps(times | {"warm_up_max_ms": round(1000 * max(first, default=0))}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument(
        "--maker", metavar="URL", required=True, help="another wallet, to trade with"
    )
    parser.add_argument("--rate", type=int, default=1000, help="orders a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--warm-up", type=int, default=2, help="seconds in which notes are split")
    parser.add_argument("--batch", type=int, default=1, help="orders in a call")
    # Its pauses would count as the daemon's.
    gc.disable()
    asyncio.run(main(parser.parse_args()))
