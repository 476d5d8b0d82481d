"""An order is called open only until the wallet knows that it has ended. The user leaves the page while a sale is being sent, the sale rests and is then bought, and the user comes back. A CCXT bot likewise repeats a sale's `clientOrderId` after it has been bought. In the control nobody buys."""

from browsing import *

use_client()
from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("2s", *SMALL) as c:
        taker, owner = c.funded(taker="90000 USDC 5 FEE", owner="10 ETH 5 FEE")
        c.accepting()
        taker, app = Daemon(taker), App(owner)
        exchange, named = veilmarket(config(app)), {"clientOrderId": "sale"}
        sell = lambda: exchange.create_order(MARKET, "limit", "sell", 1, 2010, named)
        first = sell()
        with Page(app.url) as page:
            page.shows("#best", "2,010")
            page.click("label:has([name=side][value=sell])")
            page.click("label:has([name=type][value=limit])")
            page.fill("#order [name=amount]", "2")
            page.fill("#order [name=price]", "2020")
            c.pause(*c.exchanges())
            page.click("#place")
            page.shows("#outcomes", "Sending")
            page("void await page.goto('about:blank')")
            c.resume()
            statuses = lambda: [it["status"] for it in app.get("/orders?all=true")["orders"]]
            until(lambda: statuses() == ["open", "open"], "two open orders")
            if not CONTROL:
                take(taker, "buy", 3, 2020)
                until(lambda: statuses() == ["filled", "filled"], "two filled orders")
            page(f"void await page.goto({app.url!r})")
            page.shows("#outcomes", "2020")
            if not within(5, lambda: "×" in page.text("#outcomes")):
                page.click("[data-action=repeat]")
            page.shows("#outcomes", "×")
            said = page.text("#outcomes")
        check(
            ("Nothing has traded" in said) == CONTROL,
            f"the page's order is {statuses()[-1]}, and the page said {said!r}",
        )
        now, again = [
            (it["status"], it["filled"]) for it in (exchange.fetch_order(first["id"]), sell())
        ]
        check(now == again, f"fetch_order gave {now}, and the repeat of create_order then {again}")
        return "both repeats described the order as it is"


main(scenario)
