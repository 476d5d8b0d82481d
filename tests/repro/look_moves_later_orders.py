"""A trader on a remote cluster looks once at another exchange's book. The wallet remembers that exchange, and says nothing.

A later stop-loss that names no exchange goes there and not to the market's home, so it never fires.
With `control`, the look names the cluster by its directory in place of its URLs."""

from clients_common import *


def scenario():
    with cluster("500ms", *SMALL, "--exchanges", 2) as c:
        alice, bob = c.funded(alice="1 ETH 1 FEE", bob="20000 USDC 1 FEE")
        home, other = (node["name"] for node in c.exchanges())
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        remote = ["--ledger", urls("ledger"), "--gateway", urls("gateway")]
        run = lambda *args: veil("wallet", *args, "--wallet", alice.dir)
        high = bob("buy", 1, MARKET, "--price", 2000)
        bob("buy", 5, MARKET, "--price", 1880)
        run("balance", *remote)
        if run("book", MARKET)["exchange"] != home:
            raise Broken("the wallet does not start at the market's home")

        run("book", MARKET, "--exchange", other, *(["--cluster", c.dir] if CONTROL else remote))
        stop = run("sell", 1, MARKET, "--price", 1850, "--stop", 1900)
        bob("cancel", high["id"])
        has_sold = within(15, lambda: run("orders", stop["id"])["status"] == "filled", 1)
        check(
            has_sold,
            f"after one look at {other}, a stop that named no exchange went to {stop['exchange']} with the warnings "
            f"{stop['warnings']}. It sold nothing in 15 s, while the bid at the home {home} was "
            f"{bob('book', MARKET)['bid']}, below its stop of 1900 and within its limit",
        )
        return "the stop went to the market's home, and sold"


main(scenario)
