"""The record of fills must not credit a cancelled quote with a trade that it never made."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        maker, other = c.funded(maker="1 ETH 5 FEE", other="50000 USDC 5 FEE")
        bot = Daemon(maker)
        order = bot.quote(ask(2000, fills=2 if CONTROL else 1))["results"][0]["id"]
        bot.call("DELETE", "/quotes")
        offer = Daemon(other).post(
            "/offer", give={"amount": "1500", "asset": "USDC"}, get={"amount": "1", "asset": "ETH"}
        )
        bot.post("/accept", file=offer["file"])
        c.blocks(2)
        before = bot.get("/fills")
        bot.child.terminate()
        bot.child.wait()
        bot = Daemon(maker)
        after = until(lambda: (got := bot.get("/fills"))["up_to_date"] and got, "record")
        told = [
            (f["order"], f["name"], f["side"], f["base"]["amount"], f["price"])
            for f in after["fills"]
        ]
        print(
            "before the restart:",
            before["last"],
            "fills | after:",
            told,
            "| the order:",
            bot.get(f"/orders/{order}").json,
        )
        check(
            all(f["order"] != order for f in after["fills"]),
            f"the ask at 2000 was cancelled unfilled, but after a restart /fills has {told}",
        )
        return "the cancelled quote has no fill"


main(scenario)
