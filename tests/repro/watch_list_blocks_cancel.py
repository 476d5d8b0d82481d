"""A CCXT bot with a limited token watches its five best markets, and ranks them anew a few hundred times.

It must still be able to cancel its order. In the control the list never changes."""

import random

from field_bots import *
from field_busy import *

MARKETS = [f"T{n}/USDC" for n in range(6)]


async def trade(daemon, token):
    exchange = pro.veilmarket(settings(daemon) | {"token": token})
    heard = []
    watching = asyncio.create_task(collect(exchange.watch_orders, heard))
    resting = await exchange.create_order(MARKET, "limit", "sell", 1, 2000)
    ranks, rounds = random.Random(1), 0
    while rounds < 400:
        rounds += 1
        best = MARKETS[:5] if CONTROL else ranks.sample(MARKETS, 5)
        with suppress(TimeoutError):
            try:
                await asyncio.wait_for(exchange.watch_tickers(best), 0.05)
            except ccxt.NetworkError:
                break
    # The bot has nothing to send for a while, so the library closes its idle connection.
    for _ in range(200):
        with suppress(TimeoutError, ccxt.NetworkError):
            best = MARKETS[:5] if CONTROL else ranks.sample(MARKETS, 5)
            await asyncio.wait_for(exchange.watch_tickers(best), 0.05)
        await asyncio.sleep(0.05)
    sockets = sum(it.startswith("socket:") for it in open_files(os.getpid()))
    errors = []
    for _ in range(10):
        try:
            await exchange.cancel_order(resting["id"], MARKET)
            break
        except ccxt.BaseError as error:
            errors.append(error)
            await asyncio.sleep(1)
    status = daemon.get(f"/orders/{resting['id']}")["status"]
    check(
        status == "cancelled",
        f"after {rounds} rankings of six markets the bot had {sockets} sockets, {len(errors)} cancels failed "
        f"({errors and errors[-1]}), and its order is {status}",
    )
    watching.cancel()
    await exchange.close()


def scenario():
    with cluster("2s", *SMALL) as c:
        (alice,) = c.funded(alice="10 ETH 1 FEE")
        token = alice("token", "add", "bot", "--market", "ETH/USDC,min-sell=1900")["token"]
        asyncio.run(trade(Daemon(alice), token))
        return "the order was cancelled"


main(scenario)
