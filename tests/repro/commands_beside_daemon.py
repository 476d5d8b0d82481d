"""On a served folder no order waits for the folder's lock, and `cancel` does not wait for a daemon that hangs."""

import fcntl

from lib import *
from lib import signal_child


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, watcher = c.funded(maker="10 ETH 5 FEE", watcher="1 FEE")
        bot = Daemon(maker)
        feed = Feed(bot, "quiet=true")
        with open(maker.dir / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            typed = maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]
            posted = bot.post("/orders", market="ETH/USDC", side="sell", amount="1", price="2001")
            quoted = bot.quote(ask(2002))["results"][0]["id"]
        until(lambda: any(news["id"] == typed for news in feed.of("order")), "news of the order")

        signal_child(bot.child, signal.SIGSTOP)
        try:
            ended = maker("cancel", "--all")["ended_orders"]
            check(not watcher("book", "ETH/USDC")["ask"], "an order outlasted the cancel")
        finally:
            bot.child.send_signal(signal.SIGCONT)
        check(sorted(ended) == sorted([typed, posted["id"], quoted]), f"it lists only {ended}")
        until(lambda: not bot.get("/quotes")["quotes"], "end of the quote")
        check(not bot.get("/orders")["orders"], "the woken daemon lists a cancelled order")
        check(not watcher("book", "ETH/USDC")["ask"], "the woken daemon put an order back")
        return "nothing waited"


main(scenario)
