"""A call beyond a token's limits gets 403 and leaves its request id usable, and revoking takes effect at once. A token for ETH/USDC sends a market order in ETH/BTC, whose book is empty. It is then revoked while one of its orders waits for a restarting exchange. In the control the first order has a price, and the second is sent after the revocation."""

import copy

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (alice,) = c.funded(alice="10 ETH 5 FEE")
        owner = Daemon(alice)
        bot = copy.copy(owner)
        bot.token = alice("token", "add", "bot", "--market", f"{MARKET},min-sell=1900")["token"]

        limit = {"price": "1"} if CONTROL else {"slippage": "1%"}
        beyond = order(bot, "sell", 1, must=False, market="ETH/BTC", request_id="7", **limit)
        check(beyond.code == 403, f"an order in a forbidden market got {beyond.code}")
        reused = order(owner, "sell", 1, 3000, False, request_id="7")
        check(not reused.code, f"its request id then got {reused.code}")

        (exchange,) = c.nodes("exchange")
        c.kill(exchange)
        body = {"request_id": "8", "market": MARKET, "side": "sell", "amount": "1", "price": "2000"}
        CONTROL and alice("token", "revoke", "bot")
        call = bot.send("POST", "/orders", body)
        time.sleep(0.3)
        CONTROL or alice("token", "revoke", "bot")
        c.start(exchange)
        check(answer(call).code, "a token's order was placed after the token had been revoked")
        return "the token did nothing beyond its limits"


main(scenario)
