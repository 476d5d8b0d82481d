"""`quote` offers what each line says. The sequencers' leader hangs, a purchase of 10 ETH from a mandate is matched and never logged, and the bot sends two lines for 1 ETH at a new price. No more than 1 ETH may sell afterwards, and no trade may be printed that never happened. In the last round the next leader logs the match. In the control the leader does not hang."""

from clients_common import *


def scenario():
    with cluster("3s", "--exchange-members", 1) as c:
        owner, taker = c.funded(owner="900 ETH 5 FEE", taker="900000 USDC 5 FEE")
        id, file = mandate(owner, "sell", 200, 1950)
        bot, taker = Quoter(c, file), Daemon(taker)
        purchase = {"market": MARKET, "side": "buy", "amount": "10", "price": "2000", "ioc": True}
        for price in range(2010, 2014):
            is_lost = not CONTROL and price < 2013
            bot.set(id, 2000, 10)
            until(lambda: book(taker)["ask"] == "2000", "ask")
            take(taker, "buy", 1, 1000)
            with hanging_leader(c, is_lost):
                call = taker.send("POST", "/orders", purchase | {"request_id": uuid.uuid4().hex})
                for line_price in 2020, price:
                    time.sleep(0.05)
                    bot.write(json.dumps({"order": id, "price": str(line_price), "amount": "1"}))
            answer(call)
            time.sleep(2)
            c.resume()
            time.sleep(5)
            if is_lost and sold_at(taker, 2000):
                raise Broken("the match was logged")
            traded = sum(Decimal(it["base"]["amount"]) for it in taker.get("/fills")["fills"])
            printed = max(Decimal(line["filled"] or 0) for line in bot.heard)
            check(
                printed <= traded,
                f"`quote` printed a total of {printed} ETH, when {traded} had traded",
            )
            sold = Decimal(take(taker, "buy", 20, price)["filled"])
            check(
                sold <= 1,
                f"the bot's last line offered 1 ETH at {price}, and 7 s later {sold} ETH sold",
            )
        return "the mandate offered what its line said"


main(scenario)
