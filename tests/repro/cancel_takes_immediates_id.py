"""The request id of an immediate order binds for ever: a cancel under it fails, and a repeat reports the trade."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]  # The order is the wallet's first, which runs as a command.


def scenario():
    with cluster("2s") as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        maker("sell", 5, "ETH/USDC", "--price", 2000)
        bot = Daemon(taker)
        order = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "2000", "ioc": True}
        if not CONTROL:
            bot.post("/orders", **order)
        first = bot.post("/orders", request_id="hedge-1", **order)
        bot.post("/orders", market="ETH/USDC", side="buy", amount="1", price="1000")
        cancel = bot.post("/cancel", False, request_id="hedge-1", all=True)
        again = bot.post("/orders", False, request_id="hedge-1", **order)
        line = taker.attempt(
            "buy", 1, "ETH/USDC", "--price", 2000, "--ioc", "--request-id", "hedge-1"
        )
        print(
            "first:",
            first["outcome"],
            first["filled"],
            "| cancel:",
            cancel.code,
            cancel.json.get("ended_orders"),
            "| repeat:",
            again.code,
            again.out[:200],
        )
        check(cancel.code == 400, f"a cancel under the id of a trade gave {cancel.code or 200}")
        check(
            again.code == 0,
            f"the repeat of an order that bought {first['filled']} ETH gave {again.code} `{again.json.get('outcome')}`",
        )
        check(line.code == 0, f"and the command line exits {line.code}")
        return "the id stayed the order's"


main(scenario)
