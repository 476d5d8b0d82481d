"""The owner buys 1 ETH and withdraws it at once on the page, so the wallet waits for privacy for longer than the page waits for an answer. The page must say that it waits, and never that the outcome is unknown."""

from browsing import *


def scenario():
    with cluster("4s", *SMALL) as c:
        maker, owner = c.funded(maker="5 ETH 1 FEE", owner="5000 USDC 1 FEE")
        c.accepting()
        maker("sell", 1, MARKET, "--price", 2000)
        app = App(owner)
        with Page(app.url) as page:
            page.shows("#balances", "USDC")
            take(app, "buy", 1, 2000)
            page.shows("#balances", "ETH")
            page.click("[data-opens=withdraw]")
            page.fill("#withdraw [name=amount]", "1")
            page("page.selectOption('#withdraw [name=asset]', 'ETH')")
            page.click("[data-sends=withdraw]")
            said, started = [], time.monotonic()
            until(lambda: said.append(page.text("#outcomes")) or "×" in said[-1], "outcome", 180)
            took = time.monotonic() - started
        if took < 31:
            raise Broken(f"the withdrawal took only {took:.0f} s")
        check(not any("unknown" in it for it in said), "the page called the outcome unknown")
        check(any("waits for privacy" in it for it in said), "it never said that the wallet waits")
        check("will reach" in said[-1], f"it ended with {said[-1]!r}")
        return "the page said that the withdrawal waits, and then that it was done"


main(scenario)
