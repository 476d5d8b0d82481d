"""An order or quote that is on its way when /cancel-after fires must not stand afterwards."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, (gateway,) = Daemon(maker), c.nodes("gateway")
        feed = Feed(bot)
        bot.quote(ask(2000), ask(2100, name="far"))
        bot.post("/quotes", cancel=["ask"])
        bot.call("POST", "/cancel-after", {"after": "1s"})
        if not CONTROL:
            c.pause(gateway)
        time.sleep(0.1)
        call = bot.send("POST", "/quotes", {"request_id": "last", "set": [ask(2000)]})
        until(
            lambda: any(q["cause"] == "timer_fired" for q in feed.of("quote")),
            "end of the standing quote",
            3,
            0.02,
        )
        time.sleep(0.3)
        c.resume()
        answer = json.load(call.getresponse())
        time.sleep(5)
        print(
            "the call:",
            answer,
            "| feed:",
            [(q["name"], q["status"], q["cause"]) for q in feed.of("quote")],
        )
        bought = taker("buy", 1, "ETH/USDC", "--price", 2200, "--ioc")["filled"]
        check(
            bought == "0",
            f"a quote sent 0.9 s before the timer fired went on the book after it, and sold {bought} ETH 5 s later",
        )
        return "nothing stood after the timer had fired"


main(scenario)
