"""A feed must hear of each change of the best price, even if another feed opens just then."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]
TRIES = 20


def scenario():
    with cluster() as c:
        mine, theirs = c.funded(mine="1 ETH 5 FEE", theirs="10 ETH 5 FEE")
        daemon, maker = Daemon(mine), Daemon(theirs)
        feed, stale = Feed(daemon, "markets=ETH/USDC"), []
        for turn in range(TRIES):
            price = str(2000 + turn)
            maker.quote(ask(price))
            if CONTROL:
                time.sleep(0.5)
            second = Feed(daemon, "markets=ETH/USDC")
            if not within(3, lambda: feed.of("prices")[-1]["ask"] == price, 0.05):
                book = daemon.get("/book?market=ETH/USDC")["ask"]
                if book != price or feed.closed:
                    raise Broken(f"the book shows {book}, and not {price}")
                stale.append((feed.of("prices")[-1]["ask"], price))
            second.close()
        check(
            not stale,
            f"{len(stale)} of {TRIES} changes of the ask never reached the open feed; "
            f"3 s later it showed (feed, book) {stale[:3]}",
        )
        return f"the first feed heard all {TRIES} changes"


main(scenario)
