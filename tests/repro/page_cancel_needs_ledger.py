"""Cancelling works with the ledger down. The ledger is killed, and the owner reloads the trading page, which says Live and lists the order. Cancel must end it. In the control the page is not reloaded."""

from browsing import *


def scenario():
    with cluster("3s", *SMALL) as c:
        owner, taker = c.funded(owner="10 ETH 5 FEE", taker="90000 USDC 5 FEE")
        app, taker = App(owner), Daemon(taker)
        placed = order(app, "sell", 1, 2000)
        with Page(app.url) as page:
            page.shows("#balances", "ETH")
            ledgers = c.nodes("ledger")
            c.kill(*ledgers)
            CONTROL or page("void await page.reload()")
            page.shows("#alerts", "The ledger is out of reach")
            page.shows("#freshness", "Live")
            page.click(f'[data-action=cancel][data-subject="{placed["id"]}"]')
            within(60, lambda: "2,000" not in page.text("#list"))
            corner, said = page.text("#freshness"), page.text("#outcomes") or "nothing"
            c.start(*ledgers)
            c.accepting()
            sold = take(taker, "buy", 1, 2000)["filled"]
        check(
            sold == "0",
            f"the page was {corner} and said {said} to Cancel, and the order then sold {sold} ETH",
        )
        return "the page cancelled the order while the ledger was down"


main(scenario)
