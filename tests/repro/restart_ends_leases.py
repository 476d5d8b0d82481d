"""Orders under cancel on disconnect must outlast `veil cluster restart` of the exchange's leader."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]
TRIES = 12


def scenario():
    with cluster() as c:
        (maker,) = c.funded(maker="10 ETH 5 FEE")
        bot, lost = Daemon(maker), 0
        feed = Feed(bot, "cancel_on_disconnect=true")

        def pong():
            feed.socket.sendall(b"\x8a\x80\0\0\0\0")

        with meanwhile(pong):
            for _ in range(TRIES):
                order = until(
                    lambda: bot.quote(ask(2000), must=False).json.get("results", [{}])[0].get("id"),
                    "quote",
                )
                leader = c.leader("exchange")
                if CONTROL:
                    c.kill(leader)
                    c.start(leader)
                else:
                    veil("cluster", "restart", "--dir", c.dir, leader["name"])
                time.sleep(5)
                ends = [q["cause"] for q in feed.of("quote") if q["id"] == order and q["cause"]]
                lost += bool(ends)
                print(leader["name"], ends, "| feed closed:", feed.closed)
        check(
            not lost,
            f"{lost} of {TRIES} orderly restarts of the leader ended the guarded quote, though its feed stayed open",
        )
        return f"the quote outlasted {TRIES} changes of leader"


main(scenario)
