"""`orders` lists a mandate, and an order that is shown as filled never opens again. Alice signs a mandate for 10 ETH, and its bot offers 1 ETH of that. A taker buys the 1 ETH. Alice must still see a live order, as the bot can sell 9 more. In the control the taker buys only half of what is offered."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        alice, bob = c.funded(alice="10 ETH 5 FEE", bob="90000 USDC 5 FEE")
        taker = Daemon(bob)
        id, file = mandate(alice, "sell", 10, 1900)
        bot = Quoter(c, file)
        bot.set(id, 2000, 1)
        bought = "0.5" if CONTROL else "1"
        if take(taker, "buy", bought, 2000)["filled"] != bought:
            raise Broken("the first purchase did not fill")

        is_listed = id in [row["id"] for row in alice("orders")["orders"]]
        status = alice("orders", id)["status"]
        bot.set(id, 1900, 9)
        later = take(taker, "buy", 9, 1900)["filled"]
        if later != "9":
            raise Broken(f"the second purchase got {later} ETH")
        check(is_listed, f"`orders` did not list the mandate, which then sold {later} ETH")
        check(status != "filled", f"`orders ID` called it filled, and it then sold {later} ETH")
        return "the owner saw the mandate for as long as it could trade"


main(scenario)
