"""A daemon must not take another exchange that has come up at its exchange's address for its own."""

from faulty import page
from patient import *
from taking import best_ask

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--exchanges", 2) as c:
        (maker,) = c.funded(maker="10 ETH 5 FEE")
        own, other = c.exchanges()
        bot = Daemon(maker)
        quoted(bot, ask(2000))
        address = lambda node: node["url"].split("@")[1].split("/")[0]
        for node in (own, other):
            veil("cluster", "stop", "--dir", c.dir, node["name"])
        config = c.dir / other["name"] / "node.toml"
        if not CONTROL:
            config.write_text(config.read_text().replace(address(other), address(own)))
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        stranger = subprocess.Popen([VEIL, "node", "--config", config], env=ENV, **quiet)
        c.children.append(stranger)
        reader = c.wallet("reader")
        until(lambda: page(other, "ready")[0] == 200, "other exchange")
        statuses = lambda: [quote["status"] for quote in bot.get("/quotes")["quotes"]]
        is_misled = within(8, lambda: statuses() in ([], ["open"]))
        check(not is_misled, f"the quote's exchange is down, and the daemon lists {statuses()}")
        metrics = page(other, "metrics", 20)[1].splitlines()
        check("veil_exchange_open_orders 0" in metrics, "the quote went to the other exchange")
        bot.call("DELETE", "/quotes")
        stranger.kill()
        stranger.wait()
        c.start(own)
        check(not within(3, lambda: best_ask(reader)), "the cancel was done, and the quote is back")
        return "the daemon told the two apart, and its cancel held"


main(scenario)
