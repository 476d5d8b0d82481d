"""Four small slips of the daemon. It ignores `expires` beside `ioc`. A limited token's market order in a forbidden, empty market gets 409 and uses up its request id. A quote that was set again with a shorter `expires` ends as cancelled. A quote with too few funds has the code `invalid_request`. In the control each call lacks that twist."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        owner, other = c.funded(owner="10 ETH 90000 USDC 5 FEE", other="10 ETH 5 FEE")
        token = owner("token", "add", "bot", "--market", "ETH/USDC,max-buy=2100")["token"]
        bot, other = Daemon(owner), Daemon(other)
        order(other, "sell", 5, 2000)
        with paused(bot.child):
            time.sleep(0.05)
            buy = {
                "request_id": "brief",
                "market": MARKET,
                "side": "buy",
                "amount": "1",
                "price": "2000",
                "ioc": True,
            }
            call = bot.send("POST", "/orders", buy | ({} if CONTROL else {"expires": "100ms"}))
            time.sleep(0.7)
        got = answer(call)
        check(
            CONTROL or got.code or got["filled"] == "0",
            "an immediate order with `expires` 100ms traded after 700 ms",
        )

        CONTROL or bot.quote(ask(2200))
        id = bot.quote(ask(2200, expires="2s"))["results"][0]["id"]
        status = until(lambda: bot.get(f"/orders/{id}")["cause"], "end of the quote")
        check(status == "expired", f"a quote whose time ran out ended as {status}")

        if CONTROL:
            code = order(bot, "sell", 1000, 2200, False)["error"]["code"]
        else:
            code = bot.quote(ask(2200, 1000), must=False)["results"][0]["code"]
        check(code == "insufficient_funds", f"a quote with too few funds has the code {code}")

        bot.token = token
        limit = {"price": "1"} if CONTROL else {"slippage": "1%"}
        first = bot.post(
            "/orders", False, request_id="x", market="BTC/USDC", side="buy", amount="1", **limit
        )
        second = order(bot, "buy", 1, 1900, False, request_id="x")
        check(
            (first.code, second.code) == (403, 0),
            f"a call beyond the token's limits got {first.code}, and its request id then got {second.code}",
        )
        return "no slip showed"


main(scenario)
