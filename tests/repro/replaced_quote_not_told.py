"""The feed tells when a quote has ended, also if `replace` ended it."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        (maker,) = c.funded(maker="10 ETH 5 FEE")
        bot = Daemon(maker)
        feed = Feed(bot, "quiet=true")
        quote = bot.quote(ask(2000))["results"][0]["id"]
        if CONTROL:
            maker("cancel", quote)
        elif (replaced := maker.attempt("replace", quote, "--price", 2500)).code:
            check("the order is a quote" in replaced.message, replaced.message)
            standing = [it["id"] for it in bot.get("/quotes")["quotes"]]
            check(standing == [quote], "`replace` was refused, and the quote is gone")
            maker("cancel", quote)
        until(lambda: not bot.get("/quotes")["quotes"], "end of the quote")
        # The feed is in order, so the end of a later quote shows that nothing more will come.
        later = bot.quote(ask(3000, name="later"))["results"][0]["id"]
        bot.post("/quotes", cancel=["later"])
        until(lambda: any(q["id"] == later for q in feed.of("quote")), "news of a later quote")
        check(
            any(m.get("id") == quote and m["status"] != "open" for m in feed.heard),
            "`replace` ended a quote, and the feed never told of its end",
        )
        return "the feed told of the quote's end"


main(scenario)
