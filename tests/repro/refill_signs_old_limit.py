"""The daemon signs nothing at a worse limit than that of a quote's latest setting."""

from lib import *

BUY = {"market": "ETH/USDC", "side": "buy", "amount": "0.01", "price": "2050", "ioc": True}


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)

        def refill():
            """There is none if the machine holds the daemon up for two seconds."""
            bot.call("DELETE", "/quotes")
            if "control" not in sys.argv:
                bot.quote(ask(2000, limit="1000"))
            moved = bot.quote(ask(2050, limit="2040"))["results"][0]["id"]
            for _ in range(4):
                taker.post("/orders", False, **BUY)
            time.sleep(2)
            return [it for it in bot.get("/quotes")["quotes"] if it["id"] != moved]

        (rest,) = until(refill, "refill")
        check(
            rest["limit"] == "2040",
            f"the latest setting has the limit 2040, and its rest was signed anew at {rest['limit']}",
        )
        return "the rest was signed at 2040"


main(scenario)
