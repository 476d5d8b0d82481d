"""`POST /cancel` with `all` and `hard` spends the notes of orders whose exchange is away, as the command does.

By default a quote stands too. With `restart`, none does, but the daemon once had one and has restarted. With `control` it never had one.
"""

from lib import *

MODE = (sys.argv[1:] or ["standing"])[0]


def is_put_off(answer):
    return answer.json.get("error", {}).get("retry_after_ms")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, members = Daemon(maker), c.nodes("exchange")
        bot.post("/orders", market="ETH/USDC", side="sell", amount="2", price="2000")
        if MODE != "control":
            bot.quote(ask(2010))
        if MODE == "restart":
            bot.child.terminate()
            bot.child.wait()
        c.kill(*members)
        if MODE == "restart":
            bot = Daemon(maker)
        until(lambda: not bot.get("/quotes")["up_to_date"], "loss of the exchange")
        until(lambda: not is_put_off(bot.post("/cancel", False, hard=True, all=True)), "answer")
        c.start(*members)
        bought = until(
            lambda: (
                not (it := taker.attempt("buy", 3, "ETH/USDC", "--price", 2010, "--ioc")).code
                and it
            ),
            "purchase",
        )["filled"]
        check(bought == "0", f"{bought} ETH sold after the hard cancel")
        return "nothing sold"


main(scenario)
