"""A setting that got no answer is not called `refused` after it has sold, also if the daemon has been started on another exchange since. The second time the daemon has only URLs, and has cancelled the old quote before the repeat.

With `control` it starts on the same one.
"""

from deaf import *
from taking import take

CONTROL = "control" in sys.argv


def crash_and_repeat(maker, taker, one, two, key):
    bot = Daemon(maker, "--exchange", one[key])
    # The next price is within this limit, so it stands although the daemon hears nothing.
    until(lambda: not bot.quote(ask(1900), must=False).refusals, "quote")
    with deaf(bot, one):
        call = bot.send("POST", "/quotes", {"request_id": key, "set": [ask(2000)]})
        until(lambda: taker("book", "ETH/USDC")["ask"] == "2000", "setting")
        bot.kill()
        call.close()
    sold = take(taker, "0.5")
    bot = Daemon(maker, "--exchange", (one if CONTROL else two)[key])
    if key == "url":
        until(lambda: not bot.call("DELETE", "/quotes", must=False).code, "cancel")
        # One has the wallet write its list of exchanges, and the other has the daemon read it.
        bot.get("/balance")
        until(lambda: not bot.post("/cancel", False, all=True).code, "cancel of all")
    (result,) = until(
        lambda: not (it := bot.quote(ask(2000), request_id=key, must=False)).code and it,
        "outcome",
    )["results"]
    print("sold:", sold, "| repeat:", result)
    check(
        sold == "0" or result["outcome"] == "done",
        f"the setting sold {sold} ETH, and its repeat is {result['outcome']}",
    )
    deleted = bot.call("DELETE", "/quotes", must=False)
    later = take(taker, "0.5")
    check(
        deleted.code or later == "0",
        f"DELETE /quotes gave 200, and it then sold {later} ETH more",
    )
    bot.kill()


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        one, two = c.exchanges()
        crash_and_repeat(maker, taker, one, two, "name")
        nodes = c.nodes("ledger") + c.nodes("gateway")
        urls = [word for it in nodes for word in (f"--{it['role']}", it["url"])]
        maker.line = lambda args: ["wallet", *map(str, args), "--wallet", str(maker.dir), *urls]
        (maker.dir / "target.toml").unlink(missing_ok=True)
        crash_and_repeat(maker, taker, one, two, "url")
        return "the repeat told the truth"


main(scenario)
