"""A timer, and `cancel --all` with the ledger down, must cover an exchange that only the wallet remembers."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


class Narrow(Wallet):
    """The same folder, with the URLs of the first exchange in place of the cluster's directory."""

    def __init__(self, wallet):
        super().__init__(wallet.cluster, wallet.dir.name)
        urls = lambda role: ",".join(node["url"] for node in self.cluster.nodes(role))
        self.flags = ["--ledger", urls("ledger"), "--gateway", urls("gateway")]
        self.flags += ["--exchange", self.cluster.exchanges()[0]["url"]]

    def line(self, args):
        return ["wallet", *map(str, args), "--wallet", str(self.dir), *self.flags]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--exchanges", 2) as c:
        mine, other = c.funded(mine="10 ETH 5 FEE", other="1 FEE")
        narrow, ledgers = Narrow(mine), c.nodes("ledger")
        venue = ("--exchange", c.exchanges()[0 if CONTROL else 1]["name"])
        is_off = lambda: not other("book", "ETH/USDC", *venue)["ask"]

        bot = Daemon(narrow)
        mine("sell", 1, "ETH/USDC", "--price", 2000, *venue)
        bot.call("POST", "/cancel-after", {"after": "1s"})
        within(15, is_off)
        check(is_off(), "the timer ran out, and the order stayed")
        bot.kill()

        mine("sell", 1, "ETH/USDC", "--price", 2000, *venue)
        c.pause(*ledgers)
        cancel = narrow.attempt("cancel", "--all")
        c.resume()
        check(is_off(), f"`cancel --all` gave status {cancel.code}, and the order stayed")
        return "both ended the order"


main(scenario)
