"""Another device's cancel of a quote by its id must also end what the daemon has put back of it."""

from lib import *
from taking import take

FILLS = 3 if sys.argv[1:] == ["control"] else 9


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 20 FEE", taker="50000 USDC 5 FEE")
        bot, phone = Daemon(maker), maker.restored("phone")
        buy = lambda: take(taker, "0.01") != "0"
        stands = lambda: within(5, lambda: taker("book", "ETH/USDC")["ask"])

        def quote_and_fill():
            """A daemon that is short of CPU gives the rest up, and then this starts again."""
            quote = bot.quote(ask(2000))["results"][0]["id"]
            return all(stands() and buy() for _ in range(FILLS)) and stands() and quote

        quote = until(quote_and_fill, "quote that was put back", 120)
        cancel = phone("cancel", quote)
        check(not buy(), f"the cancel ended {cancel['ended_orders']}, and the quote sold on")
        return f"the cancel ended {len(cancel['ended_orders'])} order, and nothing sold after it"


main(scenario)
