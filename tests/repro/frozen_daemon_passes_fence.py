"""A call that waits in a frozen daemon's socket while the timer or another device's `cancel --all` fires must place nothing."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 20 FEE", taker="500000 USDC 5 FEE")
        bot, phone = Daemon(maker), maker.restored("phone")
        for switch in ("/cancel-after", "cancel --all on another device"):
            sold, tries = 0, 8
            for _ in range(tries):
                bot.quote(ask(2000), ask(2100, name="far"))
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
                time.sleep(
                    0.3
                )  # Until then the daemon cannot tell a new call from one that waited.
                sold += taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")["filled"] != "0"
            check(
                not sold,
                f"{sold} of {tries} quotes that were sent before {switch} emptied the book rested after it, and sold",
            )
        return "no waiting call outlived a switch"


main(scenario)
