"""A daemon that quoted on the second exchange crashes, and is started without `--exchange`. Its old quotes must end, or at least be listed."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]  # It is started with the same flag.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="5000 USDC 5 FEE")
        second = ("--exchange", c.exchanges()[1]["name"])
        daemon = Daemon(maker, *second)
        daemon.quote(ask(2000))
        daemon.kill()
        daemon = Daemon(maker, *(second if CONTROL else ()))
        until(lambda: daemon.get("/fills")["up_to_date"], "catching up")
        print(
            "DELETE /quotes:",
            daemon.call("DELETE", "/quotes").json,
            "GET /quotes:",
            daemon.get("/quotes").json,
        )
        print(
            "/orders:",
            daemon.get("/orders").json,
            "in_orders:",
            daemon.get("/balance")["in_orders"],
        )
        within(10, lambda: not taker("book", "ETH/USDC", *second)["ask"])
        bought = taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc", *second)["filled"]
        check(
            bought == "0",
            f"a quote outlived the restart and DELETE /quotes, unlisted, and sold {bought} ETH",
        )
        return "the quote ended"


main(scenario)
