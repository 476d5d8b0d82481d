"""A bot starts `watch_orders` and `watch_my_trades`, and then sends a market order. Both streams must tell of it."""

from field_bots import *

ROUNDS = 10


async def one_round(daemon, pause):
    async with pro.veilmarket(settings(daemon)) as exchange:
        await exchange.load_markets()
        orders, trades = [], []
        watchers = [
            asyncio.create_task(collect(exchange.watch_orders, orders)),
            asyncio.create_task(collect(exchange.watch_my_trades, trades)),
        ]
        await asyncio.sleep(pause)
        order = await exchange.create_order(MARKET, "market", "buy", 0.1)
        if order["status"] != "closed":
            raise Broken(f"the order is {order['status']}")
        told = lambda: (
            any(it["id"] == order["id"] and it["status"] == "closed" for it in orders),
            any(it["order"] == order["id"] for it in trades),
        )
        for _ in range(15):
            if not all(told()):
                await asyncio.sleep(0.1)
        for watcher in watchers:
            watcher.cancel()
        return told()


def scenario():
    with cluster() as c:
        maker, taker = two_traders(c)
        maker.quote(ask(2000, 100))
        until(lambda: taker.get(f"/book?market={MARKET}")["ask"], "an ask")
        for pause in [1] if CONTROL else [0.001, 0.005, 0.05]:
            rounds = [asyncio.run(one_round(taker, pause)) for _ in range(ROUNDS)]
            for name, told in zip(
                ("watch_orders", "watch_my_trades"), zip(*rounds, strict=False), strict=False
            ):
                check(
                    all(told),
                    f"{name} never told of {told.count(False)} of {ROUNDS} orders that were sent {pause} s after it was called",
                )
        return "both streams told of every order"


main(scenario)
