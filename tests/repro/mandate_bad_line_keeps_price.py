"""A line that `quote` refuses also takes away the old price of the order that it names. A Python bot's price comes out as NaN, which `json.dumps` writes bare. In the control the price is the string "NaN"."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        owner, taker = c.funded(owner="20 ETH 5 FEE", taker="90000 USDC 5 FEE")
        id, file = mandate(owner, "sell", 10, 1950)
        bot, taker = Quoter(c, file), Daemon(taker)
        bot.set(id, 2000, 1)
        bot.write(
            json.dumps({"order": id, "price": "NaN" if CONTROL else float("nan"), "amount": "1"})
        )
        until(lambda: any("error" in line for line in bot.heard), "refusal")
        time.sleep(6)
        filled = take(taker, "buy", 1, 2000)["filled"]
        check(filled == "0", f"6 s after the line was refused, the old price sold {filled} ETH")
        return "the old price was gone"


main(scenario)
