"""A call that waits in a daemon's socket while its timer runs out must place nothing, however short the pause."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, other = c.funded(maker="100 ETH 20 FEE", other="1 FEE")
        bot, watcher = Daemon(maker), Daemon(other)
        best = lambda: watcher.get("/book?market=ETH/USDC")["ask"]
        rested, tries, end = 0, 0, time.monotonic() + 200
        while tries < 8:
            if time.monotonic() > end:
                raise Broken(f"only {tries} calls were sent before the timer ran out")
            until(
                lambda: not bot.quote(ask(2000), ask(2100, name="far"), must=False).refusals,
                "quotes",
            )
            bot.post("/quotes", cancel=["ask"])
            bot.call("POST", "/cancel-after", {"after": "1s"})
            time.sleep(0.8)
            if not CONTROL:
                c.pause({"pid": bot.child.pid})
                os.waitid(os.P_PID, bot.child.pid, os.WSTOPPED)
            call = bot.send("POST", "/quotes", {"request_id": uuid.uuid4().hex, "set": [ask(2000)]})
            time.sleep(0.05)
            # Otherwise the timer was first, and the call may rest.
            is_in_time = best() is not None
            until(lambda: not is_in_time or not best(), "empty book", 20, 0.01)
            c.resume()
            call.getresponse().read()
            tries += is_in_time
            rested += is_in_time and best() is not None
        check(
            not rested,
            f"{rested} of {tries} quotes that were sent before the timer ran out rested after it",
        )
        return f"none of {tries} waiting calls outlived the timer"


main(scenario)
