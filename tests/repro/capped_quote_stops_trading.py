"""A quote with a low `limit` stops trading with a third of its amount left, and its price is still shown.

The ask is for 5 GOLD at 3 DAI, of 18 decimals, with a limit of 1. Release 0.7.0 sells all 5.
With `control` the limit is the price."""

from orders_market import *

MARKET = "GOLD/DAI"


def scenario():
    flags = "--sequencers", 1, "--exchange-members", 1, "--tokens", "GOLD:2,DAI:18"
    with cluster("1s", *flags) as c:
        maker, buyer = map(Daemon, c.funded(maker="40 GOLD 5 FEE", buyer="18 DAI 1 FEE"))
        quote = ask(3, 5, market=MARKET, limit="3" if CONTROL else "1")
        id = maker.quote(quote)["results"][0]["id"]
        for turn in range(5):
            shown = book(buyer, MARKET)[1]
            bought = place(buyer, "buy", 1, 3, MARKET, ioc=True)
            time.sleep(2)
            check(
                bought["filled"] == "1",
                f"the ask was shown as {shown}, purchase {turn} is {brief(bought)}, "
                f"and 2 s later the quote is {brief(order(maker, id))}",
            )
    return "the quote sold its whole amount"


main(scenario)
