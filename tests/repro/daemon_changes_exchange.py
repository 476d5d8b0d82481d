"""A daemon must not take another exchange that has come up at its exchange's address for its own."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--exchanges", 2) as c:
        (maker,) = c.funded(maker="10 ETH 5 FEE")
        own, other = c.nodes("exchange")
        bot = Daemon(maker)
        bot.quote(ask(2000))
        address = lambda node: node["url"].split("@")[1].split("/")[0]
        for node in (own, other):
            veil("cluster", "stop", "--dir", c.dir, node["name"])
        config = c.dir / other["name"] / "node.toml"
        if not CONTROL:
            config.write_text(config.read_text().replace(address(other), address(own)))
        c.children.append(
            subprocess.Popen(
                [VEIL, "node", "--config", config],
                env=ENV,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        stranger = c.wallet("stranger")
        url = other["url"] if CONTROL else other["url"].replace(address(other), address(own))
        until(
            lambda: stranger.attempt("book", "ETH/USDC", "--exchange", url).code == 0,
            "other exchange",
        )
        has_gone = lambda: not bot.get("/quotes")["quotes"]
        within(8, has_gone)
        cancel = bot.call("DELETE", "/quotes", must=False)
        check(
            cancel.code != 0,
            "the quote rests on an exchange that is down, and the daemon says that it is gone",
        )
        return "the daemon waits for its own exchange"


main(scenario)
