"""A `replace` that has to spend the old order's note must leave one order, even if the book changes meanwhile."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        # With spare funds, the replacement does not need the old order's note.
        mine, other = c.funded(
            mine=f"{90000 if CONTROL else 3000} USDC 20 FEE", other="5 ETH 5 FEE"
        )
        bot, rival = Daemon(mine), Daemon(other)
        refused = 0
        rival.quote(ask(2600))
        bid = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "1600"}
        for turn in range(30):
            old = bot.post("/orders", **bid, post_only=True)["id"]
            body = {"request_id": f"r{turn}", "id": old, "price": "2500"}
            call = bot.send("POST", "/replace", body)
            time.sleep(0.004 * turn)
            rival.quote(ask(2400), must=False)
            answer = call.getresponse()
            refused += answer.status != 200
            left = mine("orders")["orders"]
            if len(left) != 1:
                return check(False, f"a replace gave {answer.status} and left {len(left)} orders")
            bot.post("/cancel", all=True, hard=True)
            until(lambda: not rival.quote(ask(2600), must=False).refusals, "quote")
        return f"{refused} of 30 were refused, and each left one order"


main(scenario)
