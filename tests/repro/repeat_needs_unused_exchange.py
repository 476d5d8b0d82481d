"""A crash interrupts a cancel by name. Its exchange is up, so the repeat should get an outcome, though another exchange that was never used is down. In the control that one is up."""

from deaf import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, reader = c.funded(maker="10 ETH 5 FEE", reader="5 FEE")
        one, two = c.exchanges()
        if "control" not in sys.argv:
            c.kill(two)
        bot = Daemon(maker, "--exchange", one["name"])
        until(lambda: not bot.quote(ask(2100), must=False).refusals, "quote")
        cancel = {"request_id": "cancel", "cancel": ["ask"]}
        with deaf(bot, one):
            call = bot.send("POST", "/quotes", cancel)
            line = ("book", "ETH/USDC", "--exchange", one["name"])
            until(lambda: not reader(*line)["ask"], "cancel")
            bot.kill()
            call.close()
        bot = Daemon(maker, "--exchange", one["name"])
        until(lambda: bot.get("/quotes")["up_to_date"], "exchange")
        is_done = within(10, lambda: not bot.post("/quotes", False, **cancel).code)
        check(is_done, "the repeat stays unknown")
        return "the repeat was done"


main(scenario)
