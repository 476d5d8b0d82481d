"""The sequencers are killed while the trading page is open. The wallet still answers, so the page must not say that it is silent. In the control the gateway is killed instead."""

from browsing import *

# The page's own question about the wallet is answered at once, so that a slow machine cannot make it Stale.
PROMPT = """page.route("**/wallet", async (route) =>
  route.fulfill({ response: (globalThis.wallet ??= await route.fetch()) })).then(() => true)"""


def scenario():
    with cluster("1s", *SMALL) as c:
        (owner,) = c.funded(owner="10 ETH 5 FEE")
        app = App(owner)
        order(app, "sell", 1, 2000)
        with Page(app.url) as page:
            page.shows("#best", "2,000")
            page.shows("#balances", "ETH")
            page(PROMPT)
            c.kill(*c.nodes("gateway" if CONTROL else "sequencer"))
            page.shows("#alerts", "out of date")
            blames = within(25, lambda: "has not answered" in page.text("#alerts"))
            check(not blames, "the page says that a running wallet has not answered")
            CONTROL or page.shows("#alerts", "sequencers")
            page("page.click('[data-opens=withdraw]')")
            page.shows("#withdraw [name=asset]", "ETH")
        return "the page stays Live, and does not blame the wallet"


main(scenario)
