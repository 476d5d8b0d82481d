"""A token's order exceeds its volume, and another folder with no such limit has the same request. The answer must hold for both, unless the call is a first attempt."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (alice,) = c.funded(alice="10 ETH 5 FEE")
        laptop, bot = Daemon(alice.restored("laptop")), Daemon(alice)
        bot.token = alice("token", "add", "bot", "--market", f"{MARKET},min-sell=1,volume=1")[
            "token"
        ]
        terms = {"market": MARKET, "side": "sell", "amount": "2", "price": "2000"}
        sell = lambda daemon, id: daemon.post("/orders", False, request_id=id, **terms)

        beyond = sell(bot, "a")
        said = [beyond.code, beyond["outcome"]]
        check(said == [403, "refused"], f"an order beyond the volume got {said}")
        check(sell(laptop, "a").code == 409, "the other folder then placed it")

        placed = sell(laptop, "b")["id"]
        check(sell(bot, "b").json.get("id") == placed, "an open order was denied")
        return "both folders gave one answer"


main(scenario)
