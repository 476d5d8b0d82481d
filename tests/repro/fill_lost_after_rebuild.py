"""After `cluster rebuild` has given up a fill, the next real fill of that note must still reach the record."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s") as c:
        mine, other = c.funded(mine="50000 USDC 5 FEE", other="10 ETH 5 FEE")
        bot = Daemon(mine)
        feed = Feed(bot)

        def buy(amount):
            return bot.post(
                "/orders", market="ETH/USDC", side="buy", amount=amount, price="2000", ioc=True
            )["fills"][0]["receipt"]

        def final(receipt):
            until(
                lambda: any(
                    r["receipt"] == receipt and r["status"] == "final"
                    for r in bot.get("/history")["history"]
                ),
                "finality",
                90,
                1,
            )

        other("sell", 5, "ETH/USDC", "--price", 2000)
        final(buy("1"))
        if not CONTROL:
            buy("0.1")
            until(lambda: len(feed.of("fill")) == 2, "fill")
        sequencers = c.nodes("sequencer")
        c.kill(*sequencers)
        for node in sequencers:
            shutil.rmtree(c.dir / node["name"] / "data")
        c.start(*sequencers)
        time.sleep(5)
        veil("cluster", "rebuild", "--dir", c.dir, "--yes", timeout=200)
        c.accepting()
        until(lambda: bot.get("/balance")["up_to_date"], "balance", 60, 1)
        print(
            "after the rebuild:",
            show(amounts(bot.get("/balance")["balances"])),
            {m["message"] for m in feed.of("notice")},
        )
        other("cancel", "--all")
        other("sell", 2, "ETH/USDC", "--price", 2000)
        final(receipt := buy("0.7"))
        bot.kill()
        told, bot = [f["base"]["amount"] for f in feed.of("fill")], Daemon(mine)
        within(10, lambda: any(f["receipt"] == receipt for f in bot.get("/fills")["fills"]))
        record, held = bot.get("/fills"), amounts(bot.get("/balance")["balances"])
        check(
            any(f["receipt"] == receipt for f in record["fills"]),
            f"a purchase of 0.7 ETH is final and /balance has {show(held)}, but the feed told of {told}, and even after a restart "
            f"/fills (up_to_date {record['up_to_date']}) has only {[f['base']['amount'] for f in record['fills']]}",
        )
        return "the fill after the rebuild is in the record"


main(scenario)
