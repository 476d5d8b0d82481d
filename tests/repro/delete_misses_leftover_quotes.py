"""After `DELETE /quotes` has answered 200, none of the daemon's quotes fills, also if it has just restarted with the exchange away."""

from lib import *


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, members = Daemon(maker), c.nodes("exchange")
        bot.quote(ask(2000))
        c.kill(*members)
        if "control" not in sys.argv:
            bot.kill()
            bot = Daemon(maker)
        deleted = bot.call("DELETE", "/quotes", must=False)
        bot.child.terminate()
        print(
            "DELETE:",
            deleted.code or 200,
            deleted.out[:120],
            "| the daemon's exit status:",
            bot.child.wait(30),
        )
        c.start(*members)
        bought = until(
            lambda: (
                not (it := taker.attempt("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")).code
                and it
            ),
            "purchase",
        )["filled"]
        check(
            deleted.code or bought == "0",
            f"DELETE /quotes gave 200, and the quote then sold {bought} ETH",
        )
        return f"DELETE gave {deleted.code or 200}"


main(scenario)
