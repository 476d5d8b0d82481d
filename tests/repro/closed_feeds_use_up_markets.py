"""Programs open a feed for 100 markets and close it, eleven times with other markets. A feed for one more market must still open, and one that was open all along must still get prices after a change of leader. In the control they all ask for the same 100."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]


def opens(bot, markets):
    try:
        Feed(bot, "markets=" + ",".join(markets)).close()
        return True
    except Broken:
        return False


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        reader, seller = c.funded(reader="5 FEE", seller="100 T999 5 FEE")
        bot = Daemon(reader)
        kept = Feed(bot, "markets=T999/USDC")
        markets = [f"T{n}/{quote}" for quote in ("USDC", "BTC") for n in range(550)]
        for first in range(0, len(markets), 100):
            opens(bot, markets[:100] if CONTROL else markets[first : first + 100])
        time.sleep(3)
        check(
            opens(bot, ["ETH/USDC"]),
            "a feed for ETH/USDC is refused, though only one other is open",
        )

        def hears(price):
            steadily(seller, "sell", 10, "T999/USDC", "--price", price)
            return within(10, lambda: kept.of("prices")[-1]["ask"] == str(price))

        if not hears(7):
            raise Broken("the open feed had no price before the change of leader")
        c.kill(c.leader("exchange"))
        c.leader("exchange")
        check(
            hears(6),
            "after a change of leader the open feed stays at an ask of 7, while the book has 6",
        )
        return "the feed opened, and prices came"


main(scenario)
