"""The page's order gets no answer, and another wallet is then served with the same port and token. A retry must not place the order there. The token has the characters of base64, and the second wallet may only trade. In the control the first wallet comes back."""

from browsing import *

ENV["VEIL_TOKEN"] = "q83v/EjRWeJq+ze8SNFZ4mrze8SNFZ4mrze8SNFZ4mo="
# The retry is held until the other wallet is there, and the page cannot notice the change first.
HOLD = """page.route(/\\/(orders|wallet)$/, async (route) => {
  const isOrder = route.request().method() === "POST";
  if (isOrder && !globalThis.hasFailed) return (globalThis.hasFailed = true), route.abort();
  if (isOrder) globalThis.retry ??= route;
  else if (!globalThis.retry) await route.continue();
}).then(() => true)"""


def scenario():
    with cluster("1s", *SMALL) as c:
        first, second = c.funded(first="10 ETH 5 FEE", second="10 ETH 5 FEE")
        address = free_address()
        app = App(first, address)
        with Page(app.url) as page:
            order(app, "sell", 1, 3000)
            page.shows("#best", "3,000")
            # Only the feed brings a market's later prices.
            order(app, "sell", 1, 2500)
            page.shows("#best", "2,500")

            page(HOLD)
            page.click("[name=side][value=sell]")
            page.click("[name=type][value=limit]")
            page.fill("#order-amount", "1")
            page.fill("[name=price]", "2000")
            page("page.click('#place')")
            until(lambda: page("Boolean(globalThis.retry)"), "retry")
            app.kill()
            app = App(first if CONTROL else second, address, "--trade-only")
            status = page("(await retry.fetch()).status()")
            placed = second("orders")["orders"]
            check(not placed, "the page's retry placed one wallet's order in another")
            check(CONTROL or status == 421, f"the other wallet answered the retry with {status}")

        with Page(app.url) as page:
            page.shows("#alerts", "cannot move funds")
            check("Withdraw" not in page.text("main"), "--trade-only offers a withdrawal")
        return "the retry was for its own wallet alone"


main(scenario)
