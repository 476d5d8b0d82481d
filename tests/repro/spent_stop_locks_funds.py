"""A command places a stop for all of a wallet's ETH with `--fills 3`, and a daemon of the folder runs when it has had those fills.

The stop has then ended, and no folder will sign for its rest. So the ETH that the balance calls available must be there to sell.
In the control the daemon itself has placed the stop.
"""

from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        wallet, buyer = c.funded(holder="5 ETH 50 FEE", buyer="90000 USDC 50 FEE")
        c.accepting()
        buyer = Daemon(buyer)
        top = place(buyer, "buy", "0.01", 2000)["id"]
        for _ in range(3):
            place(buyer, "buy", "0.01", 1850)
        place(buyer, "buy", 5, 1810)
        if CONTROL:
            holder = Daemon(wallet)
            stop = place(holder, "sell", 5, 1800, stop="1900", fills=3)["id"]
        else:
            terms = "--price", 1800, "--stop", 1900, "--fills", 3
            stop = wallet("sell", 5, "ETH/USDC", *terms)["id"]
            holder = Daemon(wallet)
        time.sleep(2)
        buyer.post("/cancel", id=top)
        until(lambda: order(holder, stop)["filled"] == "0.03", "three fills", 10)
        began = time.monotonic()
        time.sleep(2)
        shown = brief(order(holder, stop))
        available = amounts(holder.get("/balance")["available"]).get("ETH")
        sell = lambda: place(holder, "sell", "4.9", 1800, must=False, ioc=True)
        first = sell()
        if first.code:
            until(lambda: not sell().code, "sale", 30)
        check(
            not first.code,
            f"2 s after its last fill the stop is {shown}, and {available} ETH is available, "
            f"but a sale of 4.9 got '{brief(first)}', and none was done for {time.monotonic() - began:.0f} s",
        )
    return "the rest of a stop that has had its fills can be sold at once"


main(scenario)
