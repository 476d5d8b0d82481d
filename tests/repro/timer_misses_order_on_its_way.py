"""An order or quote that is on its way when /cancel-after fires must not stand afterwards. In the control they arrive before it."""

from losing import *
from patient import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 1 BTC 5 FEE", taker="50000 USDC 5 FEE")
        link = Lossy(c)
        bot = Daemon(maker, *link.flags)
        feed = Feed(bot)
        order = {"market": "ETH/USDC", "side": "sell", "amount": "1", "price": "2000"}
        for path, body in ("/quotes", {"set": [ask(2000)]}), ("/orders", order):
            link.deliver()
            (far,) = quoted(bot, ask(90000, name="far", market="BTC/USDC"))
            link.held, link.is_holding = [], True
            call = bot.send("POST", path, body | {"request_id": path})
            until(lambda: link.held, "order on its way")
            if CONTROL:
                link.deliver()
            bot.call("POST", "/cancel-after", {"after": "1s"})
            ends = lambda: [(quote["id"], quote["cause"]) for quote in feed.of("quote")]
            until(lambda: (far["id"], "timer_fired") in ends(), "end of the standing quote")
            link.deliver()
            print(path, json.load(call.getresponse()))
            time.sleep(3)
            bought = take(taker)
            check(
                bought == "0", f"what {path} sent before the timer fired sold {bought} ETH after it"
            )
        return "nothing stood after the timer had fired"


main(scenario)
