"""An immediate order that a crash interrupted trades once, however late it is repeated."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]  # The second device does nothing.
ORDER = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "2000", "ioc": True}


def scenario():
    with cluster("1s") as c:
        maker, taker = c.funded(maker="200 ETH 5 FEE", taker="500000 USDC 50 FEE")
        maker("sell", 100, "ETH/USDC", "--price", 2000)
        phone, bot, fills = taker.restored("phone"), Daemon(taker), Feed(Daemon(maker))
        hedges = [ORDER | {"request_id": f"hedge-{n}"} for n in range(6)]
        calls = [bot.send("POST", "/orders", hedge) for hedge in hedges]
        # A fill is told before its order's answer.
        until(lambda: fills.of("fill"), "fill", 60, 0.001)
        bot.kill()
        [call.close() for call in calls]
        if not CONTROL:  # The bot has died, so its owner makes sure that nothing of it is left.
            until(lambda: phone.attempt("revoke", "--all").code == 0, "revocation", 60, 1)
        c.settle(phone)
        # A busy exchange forgets the orders within a minute. Here its disks are lost.
        members = c.nodes("exchange")
        c.kill(*members)
        for member in members:
            shutil.rmtree(c.dir / member["name"] / "data")
        c.start(*members)
        until(
            lambda: maker.attempt("sell", 9, "ETH/USDC", "--price", 2000).code == 0,
            "a new ask",
            60,
            1,
        )
        bot = Daemon(taker)

        def outcome(hedge):
            answer = bot.call("POST", "/orders", hedge, False)
            return answer.code in (0, 409) and answer

        answers = [until(lambda it=it: outcome(it), "outcome", 60, 1) for it in hedges]
        print("repeats:", [(r.code, r.json.get("filled"), r.json.get("repeated")) for r in answers])
        bought, told = taker.held()["ETH"], sum(Decimal(r.json.get("filled", 0)) for r in answers)
        check(
            bought == told, f"6 request ids for 1 ETH each told of {told} ETH, and bought {bought}"
        )
        return "each traded once"


main(scenario)
