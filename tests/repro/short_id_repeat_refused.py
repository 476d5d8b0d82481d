"""A repeat with the same request id only reports the first outcome. A bot replaces one order and cancels another, and names each by four digits, as docs/serve.md does. Then 1,100 of its other orders end. Both repeats must still be done. In the control the calls have whole ids."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (bot,) = map(Daemon, c.funded(bot="10 ETH 5 FEE"))
        first, second = (order(bot, "sell", 1, 3000)["id"][: 16 if CONTROL else 4] for _ in "12")
        calls = {
            "/replace": {"request_id": "7", "id": first, "price": "2900"},
            "/cancel": {"request_id": "8", "id": second},
        }
        for path, body in calls.items():
            bot.post(path, **body)
        for _ in range(1100):
            take(bot, "sell", 1, 3000)
        for path, body in calls.items():
            again = bot.post(path, False, **body)
            code = again.json.get("error", {}).get("code")
            check(not again.code, f"{path} was done, and its repeat got {again.code} {code}")
        return "both repeats gave the first outcome"


main(scenario)
