"""A daemon that has only URLs crashes, and is started with that of another exchange. Its old quote must end, or DELETE /quotes must fail. In the control the URL is the same."""

from lib import *
from taking import take


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        one, two = c.nodes("exchange")
        nodes = c.nodes("ledger") + c.nodes("gateway")
        urls = [word for it in nodes for word in (f"--{it['role']}", it["url"])]
        maker.line = lambda args: ["wallet", *map(str, args), "--wallet", str(maker.dir), *urls]
        (maker.dir / "target.toml").unlink(missing_ok=True)
        bot = Daemon(maker, "--exchange", one["url"])
        until(lambda: not bot.quote(ask(2000), must=False).refusals, "quote")
        bot.kill()
        bot = Daemon(maker, "--exchange", (one if "control" in sys.argv else two)["url"])
        until(lambda: not bot.call("DELETE", "/quotes", must=False).code, "cancel")
        sold = take(taker)
        check(sold == "0", f"DELETE /quotes gave 200, and the quote then sold {sold} ETH")
        return "the quote ended"


main(scenario)
