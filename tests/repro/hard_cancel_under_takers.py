"""Another device's hard cancel of an order, and of a daemon's quote, must be done while takers fill it, also just after the gateway's restart. Nothing may trade after it."""

from patient import *

BUY = {"market": "ETH/USDC", "side": "buy", "amount": "0.001", "price": "2000", "ioc": True}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 5 FEE", taker="50000 USDC 50 FEE")
        phone, bot, taker = maker.restored("phone"), Daemon(maker), Daemon(taker)
        kinds = {
            "order": lambda: placed(bot, side="sell", amount="10", price="2000")["id"],
            "quote": lambda: quoted(bot, ask(2000, 10))[0]["id"],
        }
        for kind, place in kinds.items():
            before, order = maker.held()["ETH"], place()
            with meanwhile(lambda: taker.post("/orders", False, **BUY), 0.03):
                until(lambda: bot.get(f"/orders/{order}")["filled"] != "0", "fill")
                veil("cluster", "restart", "--dir", c.dir, "gateway-0")
                done = outcome(phone, "cancel", order, "--hard")
                time.sleep(1)
            if check(not done.code, f"the cancel of the {kind} was refused: {done.message}"):
                sold = before - maker.held()["ETH"]
                check(done["moves"], f"the cancel of the {kind} spent no note")
                check(
                    sold == Decimal(done["filled"]),
                    f"the {kind} sold {sold} ETH, and its cancel said {done['filled']}",
                )
        return "each cancel was done, and held"


main(scenario)
