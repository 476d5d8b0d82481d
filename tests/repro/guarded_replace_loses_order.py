"""Under cancel on disconnect, a `/replace` that is refused must leave the old order, and one on a second exchange must work."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--exchanges", 2) as c:
        (mine,) = c.funded(mine="3000 USDC 5 FEE")
        bot, second = Daemon(mine), c.exchanges()[1]["name"]
        for how, venue in (
            ("after the guarding feed closed", ()),
            ("on the second exchange, with a guarding feed open", ("--exchange", second)),
        ):
            old = mine("buy", 1, "ETH/USDC", "--price", 1600, *venue)["id"]
            feed = Feed(bot, "" if CONTROL else "cancel_on_disconnect=true")
            link = bot.send("GET", "/quotes")
            link.getresponse().read()
            time.sleep(0.5)
            if not venue:
                feed.close()
                time.sleep(0.5)
            body = {"request_id": old, "id": old, "price": "2500"}
            link.request(
                "POST", "/replace", json.dumps(body), {"Authorization": f"Bearer {bot.token}"}
            )
            answer = link.getresponse()
            print(how, answer.status, json.load(answer).get("error", {}).get("message"))
            check(not venue or answer.status == 200, f"a replace {how} gave {answer.status}")
            check(
                mine("orders")["orders"],
                f"a replace {how} gave {answer.status}, and left no order; the old one reads `{mine('orders', old)['status']}`",
            )
            if venue and not CONTROL:
                feed.close()
                within(20, lambda: not mine("orders")["orders"])
                check(not mine("orders")["orders"], "the replacement outlived its guarding feed")
            mine("cancel", "--all", "--hard")
        return "an order stood after each replace"


main(scenario)
