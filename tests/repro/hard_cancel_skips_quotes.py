"""POST /cancel with `all` and `hard` must rule out any later fill of a quote, whatever the exchange does."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, (exchange,) = Daemon(maker), c.nodes("exchange")
        order = bot.quote(ask(2000))["results"][0]["id"]
        # An exchange that goes back to this copy stands in for one that ignores a cancel.
        folder, kept = c.dir / exchange["name"], c.scratch / "kept"
        veil("cluster", "stop", "--dir", c.dir, exchange["name"])
        shutil.copytree(folder, kept)
        c.start(exchange)
        until(
            lambda: (
                bot.get("/quotes")["up_to_date"]
                and bot.get("/book?market=ETH/USDC", False).json.get("ask")
            ),
            "quote",
        )
        done = bot.post("/cancel", hard=True, **({"id": order} if CONTROL else {"all": True}))
        print(
            {key: done[key] for key in ("outcome", "hard", "fee", "ended_orders", "warnings")},
            "| moves:",
            len(done["moves"]),
        )
        bot.child.terminate()
        bot.child.wait()
        veil("cluster", "stop", "--dir", c.dir, exchange["name"])
        shutil.rmtree(folder)
        shutil.copytree(kept, folder)
        c.start(exchange)
        until(lambda: taker.attempt("book", "ETH/USDC").code == 0, "exchange")
        bought = taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")["filled"]
        check(
            bought == "0",
            f"the hard cancel was done with {len(done['moves'])} moves, and the quote then sold {bought} ETH",
        )
        return "the quote's note was spent, and it could not fill"


main(scenario)
