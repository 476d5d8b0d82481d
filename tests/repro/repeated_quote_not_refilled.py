"""A quote is put back after every fourth fill, also if the call that set it got 504 and was repeated."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        feed = Feed(bot, "quiet=true")
        # A daemon that is starved for 2 s rightly gives the rest up. The bug did so every time.
        for turn in range(3):
            bot.quote(ask(2000, 10))
            members = c.nodes("exchange")
            c.pause(*members)
            if not CONTROL:
                first = bot.quote(ask(2000, 10), request_id=f"again-{turn}", must=False)
                if first.code != 504:
                    raise Broken(f"the call gave {first.code}, and not 504")
            else:
                until(lambda: not bot.get("/quotes")["up_to_date"], "loss of the exchange")
            c.resume()
            until(
                lambda: not bot.quote(ask(2000, 10), request_id=f"again-{turn}", must=False).code,
                "outcome",
            )
            if bot.quote(ask(2000, 10), request_id=f"again-{turn}", must=False).refusals:
                bot.quote(ask(2000, 10))
            # A daemon that has only just heard from its exchange again puts nothing back, by design.
            c.blocks(3)
            order = {"market": "ETH/USDC", "side": "buy", "amount": "0.01", "price": "2000"}
            seen = len(feed.heard)
            for _ in range(4):
                until(
                    lambda: (
                        taker.post("/orders", False, ioc=True, **order).json.get("filled") == "0.01"
                    ),
                    "trade",
                )
            ended = until(
                lambda: [q for q in feed.of("quote", seen) if q["filled"] == "0.04"],
                "end of the first four fills",
            )
            if ended[0]["cause"] == "replaced":
                break
        check(
            ended[0]["cause"] == "replaced",
            f"a quote of 10 ETH that a repeated call had set ended as {ended[0]['cause']} after 0.04, "
            f"and the best ask is {taker.get('/book?market=ETH/USDC')['ask']}",
        )
        return "the rest was put back"


main(scenario)
