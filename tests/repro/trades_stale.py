"""A bot's order fills while its daemon is down, and the daemon starts again while the gateway is away. `fetch_my_trades` must fail or list the trade."""

from field_bots import *


def scenario():
    with cluster() as c:
        maker, taker = two_traders(c)
        exchange = bot(maker)
        since = exchange.milliseconds() - 1000
        exchange.create_order(MARKET, "limit", "sell", 2, 2000)
        maker.kill()
        bot(taker).create_order(MARKET, "limit", "buy", 2, 2000)
        gateways = c.nodes("gateway")
        if not CONTROL:
            c.kill(*gateways)
        maker = Daemon(maker.wallet)
        exchange.urls["api"] = settings(maker)["urls"]["api"]
        counted, silent = {}, 0

        def poll():
            nonlocal since
            now = exchange.milliseconds()
            trades = attempt(exchange.fetch_my_trades, MARKET, since)
            if not failed(trades):
                counted.update({trade["id"]: trade for trade in trades})
                since = now - 1000
            return trades

        for _ in range(3):
            trades = poll()
            silent += trades == [] and not counted
            time.sleep(0.7)
        if not CONTROL:
            c.start(*gateways)
        until(lambda: maker.get("/fills", must=False).json.get("fills"), "the fill", 60, 0.5)
        poll()
        check(
            not silent,
            f"{silent} calls of fetch_my_trades gave no trade and no error, after 2 ETH were sold",
        )
        check(counted, "a bot that asks for the trades since its last good call never got this one")
        return "the trade was listed, or the call failed"


main(scenario)
