"""A quote stays off the book after `DELETE /quotes` or `POST /cancel` (`feed`, which closes a guarding feed, passes),
also if another call needs its proceeds just then. Arguments: [control] [delete|cancel|feed]"""

from lib import *

CONTROL = "control" in sys.argv  # The same pauses, but the bid is paid from other funds.
WAY = next((way for way in ("cancel", "feed") if way in sys.argv), "delete")


def scenario():
    with cluster("2s") as c:
        taker, maker = c.funded(
            taker="90000 USDC 20 FEE", maker="100 ETH 50 FEE" + " 900000 USDC" * CONTROL
        )
        other, bot = Daemon(taker), Daemon(maker)
        buy = lambda: Decimal(
            other.post(
                "/orders", False, market="ETH/USDC", side="buy", amount="1", price="2000", ioc=True
            ).json.get("filled", 0)
        )
        gateway, sold = c.nodes("gateway")[0], 0
        for turn in range(1, 13):
            c.accepting()
            feed, leader = (
                Feed(bot, "cancel_on_disconnect=true") if WAY == "feed" else None,
                c.leader("exchange"),
            )
            bot.quote(ask(2000, 5), must=False)
            sold += buy()
            time.sleep(0.5)
            # The gateway is slow for 0.2 s, and then the exchange for 0.25 s.
            c.pause(gateway)
            # A bid with all that the asks have earned. The last of that is in the ask's note.
            need = bot.send(
                "POST",
                "/quotes",
                {"request_id": f"bid {turn}", "set": [ask(1000, 2 * sold, "bid", side="buy")]},
            )
            time.sleep(0.2)
            os.kill(leader["pid"], signal.SIGSTOP)
            try:
                if feed:
                    feed.close()
                else:
                    link = (
                        bot.send("DELETE", "/quotes")
                        if WAY == "delete"
                        else bot.send("POST", "/cancel", {"request_id": f"c {turn}", "all": True})
                    )
                time.sleep(0.03)
                c.resume()
                time.sleep(0.22)
            finally:
                os.kill(leader["pid"], signal.SIGCONT)
            status = 200 if feed else link.getresponse().status
            need.getresponse().read()
            time.sleep(0.5)
            if status == 200 and other.get("/book?market=ETH/USDC")["ask"]:
                time.sleep(6)
                print(bot.get("/quotes").json)
                said = {
                    "feed": "the guarding feed closed",
                    "delete": "DELETE /quotes gave 200",
                    "cancel": "POST /cancel with `all` gave 200",
                }[WAY]
                late = buy()
                if not check(
                    not late,
                    f"try {turn}: {said}, nothing was set again, and 6 s later the quote sold {late} ETH",
                ):
                    return
        return "12 cancels held"


main(scenario)
