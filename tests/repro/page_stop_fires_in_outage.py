"""The page does not send a stop that the best price has already reached. Of two exchanges, the one that is not the market's home is down. With a bid of 2,000 on the screen, the user enters a sale with a stop at 2200. In the control both exchanges run."""

from browsing import *


def scenario():
    with cluster("2s", *SMALL, "--exchanges", 2) as c:
        maker, owner = c.funded(maker="90000 USDC 5 FEE", owner="10 ETH 5 FEE")
        c.accepting()
        maker, app = Daemon(maker), App(owner)
        order(maker, "buy", 5, 1990)
        with Page(app.url) as page:
            page.shows("#best", "1,990")
            page.shows("#balances", "ETH")
            if not CONTROL:
                c.kill(c.exchanges()[1])
                page.shows("#alerts", "out of reach")
            order(maker, "buy", 5, 2000)
            page.shows("#best", "2,000")
            page.click("label:has([name=side][value=sell])")
            page.click("label:has([name=type][value=stop])")
            for name, text in {"amount": "1", "stop": "2200", "price": "1900"}.items():
                page.fill(f"#order [name={name}]", text)
            page.click("#place")
            page.shows("#outcomes", "stop 2200")
            fills = within(3, lambda: app.get("/fills")["fills"]) or []
            said = page.text("#outcomes")
        prices = [fill["price"] for fill in fills]
        check(not fills, f"a sale with a stop at 2200 traded at once at {prices}: {said!r}")
        return f"the page said {said!r}"


main(scenario)
