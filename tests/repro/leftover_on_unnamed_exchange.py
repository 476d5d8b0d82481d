"""A daemon that has only URLs crashes, and is started with that of another exchange. Its old quote must end, or DELETE /quotes must fail. In the control the URL is the same.

After an orderly stop there is no old quote, so the next daemon must not need that exchange.
"""

from lib import *
from taking import take


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        one, two = c.exchanges()
        nodes = c.nodes("ledger") + c.nodes("gateway")
        urls = [word for it in nodes for word in (f"--{it['role']}", it["url"])]
        maker.line = lambda args: ["wallet", *map(str, args), "--wallet", str(maker.dir), *urls]
        (maker.dir / "target.toml").unlink(missing_ok=True)
        bot = Daemon(maker, "--exchange", one["url"])
        until(lambda: not bot.quote(ask(2000), must=False).refusals, "quote")
        bot.kill()
        used, spare = (one, two) if "control" in sys.argv else (two, one)
        bot = Daemon(maker, "--exchange", used["url"])
        until(lambda: not bot.call("DELETE", "/quotes", must=False).code, "cancel")
        sold = take(taker)
        check(sold == "0", f"DELETE /quotes gave 200, and the quote then sold {sold} ETH")

        until(lambda: not bot.quote(ask(2000), must=False).refusals, "second quote")
        bot.child.terminate()
        check(bot.child.wait() == 0, "the orderly stop failed")
        c.kill(used)
        bot = Daemon(maker, "--exchange", spare["url"])
        until(lambda: not bot.call("DELETE", "/quotes", must=False).code, "cancel after a stop")
        until(lambda: not bot.post("/cancel", False, all=True).code, "cancel of all after a stop")
        return "the quote ended"


main(scenario)
