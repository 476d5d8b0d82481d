"""An immediate order whose daemon died before the answer trades once, even if the exchange forgets it."""

from losing import *

CONTROL = sys.argv[1:] == ["control"]  # The second device does nothing.
ORDER = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "2000", "ioc": True}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="200 ETH 5 FEE", taker="500000 USDC 50 FEE")
        phone, (exchange,) = taker.restored("phone"), c.nodes("exchange")

        def ask():
            sale = ("sell", 10, "ETH/USDC", "--price", 2000)
            until(lambda: maker.attempt(*sale).code == 0, "an ask", 60, 1)

        def sold():
            return 200 - maker.held()["ETH"]

        def outcome(bot, order):
            answer = bot.call("POST", "/orders", order, False)
            return answer.code in (0, 409) and answer

        ask()
        for turn, forgets in (1, False), (2, True):
            order = ORDER | {"request_id": f"hedge-{turn}"}

            def has_traded_unseen():
                """On a busy machine the order can arrive after its deadline."""
                link = Lossy(c)
                bot = Daemon(taker, *link.flags)
                c.accepting()
                call = bot.send("POST", "/orders", order)
                within(5, lambda: link.held, 0.01)
                bot.kill()
                call.close()
                link.deliver()
                return within(5, lambda: sold() == turn)

            until(has_traded_unseen, "fill")
            if forgets:
                if not CONTROL:  # Its owner makes sure that nothing of the dead bot is left.
                    until(lambda: phone.attempt("revoke", "--all").code == 0, "revocation", 60, 1)
                c.settle(phone)
                c.kill(exchange)
                c.start(exchange)
                ask()
            bot = Daemon(taker)
            again = until(lambda bot=bot, order=order: outcome(bot, order), "outcome", 60, 1)
            got = (again.code, again.json.get("filled"), again.json.get("repeated"), sold())
            check(got == (0, "1", True, turn), f"code, filled, repeated and ETH sold are {got}")
            bot.kill()
        return "each traded once"


main(scenario)
