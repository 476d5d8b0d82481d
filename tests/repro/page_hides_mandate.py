"""The trading page shows every device's open orders, and its Cancel all also ends a bot's quotes. A wallet has one mandate, which its bot has priced. The page must offer a way to cancel it. In the control a plain order is open too."""

from browsing import *


def scenario():
    with cluster("2s", *SMALL) as c:
        owner, taker = c.funded(owner="10 ETH 5 FEE", taker="90000 USDC 5 FEE")
        c.accepting()
        id, file = mandate(owner, "sell", 1, 1900)
        Quoter(c, file).set(id, 2000, 1)
        app, taker = App(owner), Daemon(taker)
        CONTROL and order(app, "sell", 1, 3000)
        with Page(app.url) as page:
            page.shows("#balances", "ETH")
            page.shows("#freshness", "Live")
            if within(30, lambda: "Cancel all" in page.text("#list")):
                page.click("[data-subject=all]")
                page.shows("#outcomes", "Cancelled")
            page.shows("#list", "no open orders")
            shown = page.text("#list")
            check("Cancel all" in shown, "an empty list has no Cancel all for a bot's quotes")
        sold = take(taker, "buy", 1, 2000)["filled"]
        check(
            sold == "0",
            f"the page said {shown!r} and had no Cancel all, and the mandate then sold {sold} ETH",
        )
        return "Cancel all ended the mandate"


main(scenario)
