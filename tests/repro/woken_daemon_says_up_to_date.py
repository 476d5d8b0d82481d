"""A daemon that has been frozen does not call its fills or quotes `up_to_date` before it has caught up."""

from lib import *
from lib import signal_child
from taking import take


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot = Daemon(maker)
        for turn in range(3):
            bot.quote(ask(2000))
            until(lambda: (it := bot.get("/fills"))["up_to_date"] and it["last"] == turn, "record")
            if "control" not in sys.argv:
                signal_child(bot.child, signal.SIGSTOP)
            take(taker)
            time.sleep(4)
            calls = [bot.send("GET", path) for path in (f"/fills?after={turn}", "/quotes")]
            bot.child.send_signal(signal.SIGCONT)
            fills, quotes = [json.load(it.getresponse()) for it in calls]
            print(
                len(fills["fills"]),
                fills["up_to_date"],
                len(quotes["quotes"]),
                quotes["up_to_date"],
            )
            check(
                fills["fills"] or not fills["up_to_date"],
                "4 s after a fill, /fills is empty and up_to_date",
            )
            check(
                not quotes["quotes"] or not quotes["up_to_date"],
                "/quotes lists the sold quote as open, and is up_to_date",
            )
        return "it never said so"


main(scenario)
