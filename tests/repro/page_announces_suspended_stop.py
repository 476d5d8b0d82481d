"""A power cut of the sequencers suspends a stop while its owner looks at History. A banner must say that the stop cannot
trade, until it is resumed. With `control` the sequencers are only killed, and no banner appears."""

from browsing import *


def scenario():
    with cluster("1s", *SMALL) as c:
        app = App(*c.funded(owner="10 ETH 5 FEE"))
        c.accepting()
        stop = app.post(
            "/orders", market=MARKET, side="sell", amount="1", price="1800", stop="1900"
        )
        status = lambda: app.get(f"/orders/{stop['id']}", False).json.get("status")
        with Page(app.url) as page:
            page.shows("#list", "1,900")
            page.click("label:has([name=list][value=history])")
            sequencers = c.nodes("sequencer")
            (c.kill if CONTROL else c.cut_power)(*sequencers)
            c.start(*sequencers)
            c.accepting()
            until(lambda: status() == ("open" if CONTROL else "suspended"), "standing")
            is_announced = lambda: "suspended" in page.text("#alerts")
            check(
                bool(within(15, is_announced)) != CONTROL,
                f"the stop is {status()}, and the banners say {page.text('#alerts')!r}",
            )
            CONTROL or app.post("/orders/resume", ids=[stop["id"]])
            check(within(30, lambda: not is_announced()), "the banner outlasts the suspension")
        return "a banner showed for as long as the stop was suspended"


main(scenario)
