"""A call that waits in a frozen daemon's socket while the timer or another device's `cancel --all` fires must place nothing."""

from lib import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 20 FEE", taker="500000 USDC 5 FEE")
        bot, phone = Daemon(maker), maker.restored("phone")
        for switch in ("/cancel-after", "cancel --all on another device"):
            sold, tries = 0, 8
            for _ in range(tries):
                # It is refused if the daemon has yet to hear of the last switch.
                until(
                    lambda: not bot.quote(ask(2000), ask(2100, name="far"), must=False).refusals,
                    "quotes",
                )
                bot.post("/quotes", cancel=["ask"])
                if switch == "/cancel-after":
                    bot.call("POST", "/cancel-after", {"after": "1s"})
                if not CONTROL:
                    c.pause({"pid": bot.child.pid})
                time.sleep(0.1)
                call = bot.send(
                    "POST", "/quotes", {"request_id": uuid.uuid4().hex, "set": [ask(2000)]}
                )
                time.sleep(0.2)
                if switch != "/cancel-after":
                    phone("cancel", "--all")
                until(lambda: not taker("book", "ETH/USDC")["ask"], "empty book", 10)
                c.resume()
                call.getresponse().read()
                sold += take(taker) != "0"
            check(
                not sold,
                f"{sold} of {tries} quotes that were sent before {switch} emptied the book rested after it, and sold",
            )
        return "no waiting call outlived a switch"


main(scenario)
