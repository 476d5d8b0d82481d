"""One setting of a quote sells its amount once, also if the exchange's answer is lost and the daemon sends it again."""

from deaf import *

# Without a limit the setting is signed, and its id tells the exchange of a repeat.
LIMIT = {} if sys.argv[1:] == ["control"] else {"limit": "1900"}
BUY = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "1999", "ioc": True}


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        leader = c.leader("exchange")
        taker = Daemon(taker)
        taker.post("/orders", **BUY)
        bot = Daemon(maker)
        bot.quote(ask(2000, **LIMIT))

        # The leader's packets to the maker's daemon are lost, and then the leader dies.
        with deaf(bot, leader):
            body = {"request_id": "move", "set": [ask(1999, **LIMIT)]}
            call = bot.send("POST", "/quotes", body)
            until(lambda: taker.get("/book?market=ETH/USDC")["ask"] == "1999", "move", 30, 0.02)
            until(lambda: taker.post("/orders", False, **BUY).json.get("filled") == "1", "purchase")
            c.kill(leader)
        told = outcomes(bot, call, body)
        check(told == ["done"], f"the setting sold its amount, and its outcome is {told}")
        until(lambda: not taker.post("/orders", False, **BUY).code, "second purchase")
        time.sleep(2)
        fills = until(lambda: (it := bot.get("/fills?after=0"))["up_to_date"] and it, "record")[
            "fills"
        ]
        sold = sum(Decimal(f["base"]["amount"]) for f in fills if f["price"] == "1999")
        check(
            sold == 1, f"one call set an ask of 1 ETH at 1999, and it sold {sold} ETH at that price"
        )
        return "the setting sold its amount once"


main(scenario)
