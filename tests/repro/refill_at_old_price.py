"""After a quote's move is `done`, none of it is put back at the price that it had before.

The maker hears nothing from its exchange for a fifth of a second. Meanwhile its bid is hit, one call pulls the bid and
moves the ask from 2000 to 2050, and four takers buy a little at 2050.
"""

from concurrent.futures import ThreadPoolExecutor

from deaf import *

# With `control`, no packet is lost.
LOSES = "control" not in sys.argv


def scenario():
    with cluster() as c:
        maker, *takers = c.funded(
            maker="20 ETH 9000 USDC 5 FEE", **{f"t{i}": "5 ETH 50000 USDC 5 FEE" for i in range(4)}
        )
        bot, takers, pool = Daemon(maker), [Daemon(it) for it in takers], ThreadPoolExecutor(4)

        def take(side, price, amount="0.01", who=takers):
            terms = {
                "market": "ETH/USDC",
                "side": side,
                "amount": amount,
                "price": price,
                "ioc": True,
            }
            return list(
                pool.map(lambda it: it.post("/orders", False, **terms).json.get("filled"), who)
            )

        take("buy", "2050"), take("sell", "1900")
        bot.quote(ask(2000, limit="1950"), ask(1900, name="bid", side="buy"))
        body = {"request_id": "up", "cancel": ["bid"], "set": [ask(2050, limit="1950")]}
        with deaf(bot, c.leader("exchange"), LOSES):
            take("sell", "1900", who=takers[:3])
            call = bot.send("POST", "/quotes", body)
            until(lambda: takers[0].get("/book?market=ETH/USDC")["ask"] == "2050", "move", 30, 0.01)
            take("buy", "2050")
        if (told := outcomes(bot, call, body)) != ["done", "done"]:
            raise Broken(f"the call gave {told}")
        time.sleep(2)
        print("quotes:", bot.get("/quotes")["quotes"])
        (cheap,) = take("buy", "2000", "1", takers[:1])
        check(
            cheap in ("0", None),
            f"the ask's move to 2050 was done, and 2 s later a taker bought {cheap} ETH of it at 2000",
        )
        return f"the ask is at {takers[0].get('/book?market=ETH/USDC')['ask']}"


main(scenario)
