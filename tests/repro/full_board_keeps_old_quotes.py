"""With 4,096 quotes standing, a change that does not fit must not stop the other changes of its call."""

from lib import *

STANDING = 4095 if sys.argv[1:] == ["control"] else 4096


def scenario():
    with cluster("2s") as c:
        (maker,) = c.funded(maker="1000 ETH 500 FEE")
        bot, quotes = Daemon(maker), [ask(2000, "0.01", f"q{n}") for n in range(STANDING)]
        for first in range(0, STANDING, 64):
            until(
                lambda: not bot.quote(*quotes[first : first + 64], must=False).refusals,
                "quotes",
                90,
                1,
            )
        answer = bot.post(
            "/quotes", False, cancel=["q0"], set=[ask(3000, "0.01", "q1"), ask(3000, "0.01", "new")]
        )
        stale = [
            q["name"]
            for q in bot.get("/quotes")["quotes"]
            if q["name"] in ("q0", "q1") and q["price"] == "2000"
        ]
        check(
            not stale,
            f"a call that cancels q0, moves q1 and adds a name gave {answer.code} {answer.message!r}, and {stale} stand at the old price",
        )
        return "each change stood alone"


main(scenario)
