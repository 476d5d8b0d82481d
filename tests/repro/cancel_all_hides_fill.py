"""`POST /cancel` of all comes while a match waits for the sequencer. Its answer must list each order, with all that it will ever have traded. In the control no match waits."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]
BUY = {"market": "ETH/USDC", "side": "buy", "amount": "0.001", "price": "2000", "ioc": True}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 50 FEE", taker="500000 USDC 50 FEE")
        bot, buyer, sequencers = Daemon(maker), Daemon(taker), c.nodes("sequencer")

        def has_caught_a_match():
            before = maker.held()["ETH"]
            placed(bot, side="sell", amount="10", price="2000")
            placed(bot, side="sell", amount="1", price="2100")
            placed(buyer, **BUY)
            CONTROL or c.pause(*sequencers)
            buying = buyer.send("POST", "/orders", BUY | {"request_id": uuid.uuid4().hex})
            time.sleep(0.1)
            cancel = bot.send("POST", "/cancel", {"request_id": uuid.uuid4().hex, "all": True})
            time.sleep(0.05)
            c.resume()
            done, bought = (json.load(call.getresponse()) for call in (cancel, buying))
            shown = [Decimal(order["filled"]) for order in done["orders"]]
            sold = before - maker.held()["ETH"]
            check(
                len(shown) == 2 and sum(shown) == sold,
                f"two orders sold {sold} ETH, and the cancel shows {shown}",
            )
            return bought.get("filled") == BUY["amount"]

        until(has_caught_a_match, "match under way", 120)
        return "the cancel reported its orders"


main(scenario)
