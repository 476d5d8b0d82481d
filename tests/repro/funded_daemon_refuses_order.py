"""`fund` and `wait` return only when the funds can be used. A bot calls `POST /fund` with `wait`, and then sells what it got. The gateway is down for a few seconds as the deposit becomes final. The order must be placed. In the control the gateway stays up."""

from clients_common import *


def scenario():
    with cluster("12s", *SMALL) as c:
        bot = Daemon(c.wallet("bot"))
        (gateway,) = c.nodes("gateway")
        c.blocks(1)
        funds = [{"amount": "1", "asset": "ETH"}]
        call = bot.send("POST", "/fund", {"request_id": "in", "funds": funds, "wait": True})
        # The deposit is in the next block, which is final three blocks later.
        c.blocks(3)
        time.sleep(10)
        CONTROL or c.kill(gateway)
        c.blocks(1)
        time.sleep(4)
        CONTROL or c.start(gateway)
        funded = answer(call)
        if funded.code or not funded["usable"]:
            raise Broken(f"/fund gave {funded.code}: {funded.message}")
        placed = order(bot, "sell", 1, 2000, False)
        check(
            not placed.code, f"/fund said usable, and the order got {placed.code}: {placed.message}"
        )
        return "the funds could be used at once"


main(scenario)
