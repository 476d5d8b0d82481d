"""Of a `cancel ID` and a `replace ID`, only one can win. If the cancel says that it cancelled the order, no replacement may trade."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        # With spare funds, the replacement does not need the old order's note.
        mine, other = c.funded(
            mine=f"{90000 if CONTROL else 3000} USDC 20 FEE", other="5 ETH 5 FEE"
        )
        bot = Daemon(mine)
        for turn in range(40):
            old = bot.post("/orders", market="ETH/USDC", side="buy", amount="1", price="1600")["id"]
            call = bot.send(
                "POST", "/replace", {"request_id": f"r{turn}", "id": old, "price": "2500"}
            )
            time.sleep(0.004 * (turn % 20))
            cancel, replace = bot.post("/cancel", id=old), json.load(call.getresponse())
            if (
                cancel["status"] == "cancelled"
                and old in cancel["ended_orders"]
                and replace.get("status") == "open"
            ):
                sold = other("sell", 1, "ETH/USDC", "--price", 2500, "--ioc")["filled"]
                check(
                    False,
                    f"in try {turn + 1} the cancel was done with status `cancelled`, and the order's replacement then bought {sold} ETH; the old order is now {mine('orders', old)['status']}",
                )
                break
            bot.post("/cancel", all=True, hard=True)
        return "each cancelled order had no replacement"


main(scenario)
