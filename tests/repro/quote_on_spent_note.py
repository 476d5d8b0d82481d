"""A quote that was set and called done must stand, and not end because the daemon itself had spent its note."""

from lib import *

FILLS = 8 if sys.argv[1:] == ["control"] else 60


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        feed = Feed(bot)
        bot.quote(ask(2000, name="warm", fills=64))
        for _ in range(FILLS):
            taker.post(
                "/orders", market="ETH/USDC", side="buy", amount="0.001", price="2000", ioc=True
            )
        bot.quote(ask(2100))
        bot.call("DELETE", "/quotes")
        bot.post(
            "/cancel",
            id=bot.post("/orders", market="ETH/USDC", side="sell", amount="9.5", price="2500")[
                "id"
            ],
        )
        order = bot.quote(ask(2100))["results"][0]["id"]
        time.sleep(3)
        told = [(q["status"], q["cause"]) for q in feed.of("quote") if q["id"] == order]
        check(
            taker.get("/book?market=ETH/USDC")["ask"] == "2100",
            f"a quote for 10 minutes was done, and 3 s later it was gone: {told}",
        )
        return "the quote stood"


main(scenario)
