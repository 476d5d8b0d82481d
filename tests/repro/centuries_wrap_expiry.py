"""An order with `--expires 520y` has a deadline beyond the dates of the clock's cycle. It must not be shown as expiring earlier than one of a year.

The control gives it 200 years.
"""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (trader,) = c.funded(trader="9 ETH 9 FEE")
        sell = lambda span: trader("sell", 1, MARKET, "--price", 2000, "--expires", span)
        year = int(sell("1y")["expires_at"][:4])
        for span in ["200y"] if CONTROL else ["520y", "557y"]:
            shown = sell(span)["expires_at"]
            check(int(shown[:4]) >= year, f"an order of {span} is shown to expire at {shown}")
    return "no expiry wraps"


main(scenario)
