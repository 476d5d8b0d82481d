"""The sequencers hang, with a fill of a bot's ask under way. It cancels both its quotes by name and a plain bid, and dies. The exchange has heard that, so neither bid may trade when they wake. In the control no fill is under way."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]
BUY = {"market": "ETH/USDC", "side": "buy", "amount": "0.001", "price": "2000", "ioc": True}


def scenario():
    with cluster("2s") as c:
        maker, taker = c.funded(
            maker="100 ETH 50000 USDC 50 FEE", taker="500000 USDC 50 ETH 50 FEE"
        )
        bot, taker = Daemon(maker), Daemon(taker)
        quoted(bot, ask(1990, name="bid", side="buy"), ask(2000, 10))
        placed(bot, side="buy", amount="0.25", price="1900")
        plain = placed(bot, side="buy", amount="0.25", price="1995")["id"]
        placed(taker, **BUY)
        c.pause(*c.nodes("sequencer"))
        if not CONTROL:
            taker.post("/orders", False, **BUY)
        # A gateway would hold the cancel for the sequencers, and the exchange's memory would go untried.
        gateways = c.nodes("gateway")
        for gateway in gateways:
            veil("cluster", "stop", "--dir", c.dir, gateway["name"])
        bot.post("/cancel", False, id=plain)
        told = bot.post("/quotes", False, cancel=["bid", "ask"])
        check(told.code in (0, 504), f"the cancel gave {told.code}: {told.message}")
        bot.kill()
        c.resume()
        for gateway in gateways:
            veil("cluster", "start", "--dir", c.dir, gateway["name"])
        c.accepting()
        bid = until(lambda: taker.get("/book?market=ETH/USDC", False).json.get("bid"), "book")
        sold = placed(taker, side="sell", amount="1", price="1900", ioc=True)["filled"]
        check(
            (bid, sold) == ("1900", "0.25"),
            f"the best bid stayed at {bid}, and {sold} ETH were bought",
        )
        return "the cancel held through the outage"


main(scenario)
