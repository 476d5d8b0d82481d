"""A quote that is called done must stand, also after a command in the served folder has spent the note of its last one."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("4s") as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        feed = Feed(bot)
        bot.quote(ask(2000, name="warm", fills=64))
        for _ in range(60):
            taker.post(
                "/orders", market="ETH/USDC", side="buy", amount="0.001", price="2000", ioc=True
            )
        bot.quote(ask(2100, "0.4"))
        bot.call("DELETE", "/quotes")
        # The daemon looks at its wallet once a block. Begin just after such a look.
        seen = len(feed.of("final"))
        until(lambda: len(feed.of("final")) > seen, "a final block")
        time.sleep(0.5)
        if CONTROL:
            bot.post("/orders", market="ETH/USDC", side="sell", amount="9.6", price="2500")
        else:
            maker("sell", "9.6", "ETH/USDC", "--price", 2500)
        order = bot.quote(ask(2100, "0.3"))["results"][0]["id"]
        shown = taker.get("/book?market=ETH/USDC")["ask"]
        bought = taker.post(
            "/orders", market="ETH/USDC", side="buy", amount="0.1", price="2100", ioc=True
        )
        if bought["filled"] != "0.1":
            told = within(
                10,
                lambda: [q["cause"] for q in feed.of("quote") if q["id"] == order and q["cause"]],
            )
            check(
                False,
                f"a quote was done and the book showed {shown}, but a taker got {bought['filled']} and the quote ended as {told}",
            )
        return "the quote stood and filled"


main(scenario)
