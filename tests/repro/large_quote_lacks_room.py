"""An ask that is worth over 9.22 coins of 18 decimals is refused, and ends, at each setting after a fill.

The maker sets an ask of 5 GOLD at 2 DAI again after each sale of 1. Release 0.7.0 takes those settings.
With `control` DAI has 6 decimals."""

from orders_market import *

MARKET = "GOLD/DAI"


def scenario():
    tokens = f"GOLD:2,DAI:{6 if CONTROL else 18}"
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--tokens", tokens) as c:
        maker, buyer = map(Daemon, c.funded(maker="40 GOLD 5 FEE", buyer="18 DAI 1 FEE"))
        for turn in range(4):
            stated = maker.quote(ask(2, 5, market=MARKET), must=False)
            bought = place(buyer, "buy", 1, 2, MARKET, ioc=True)
            check(
                not stated.refusals and bought["filled"] == "1",
                f"setting {turn} gave {stated.refusals}, and a purchase is {brief(bought)}",
            )
            time.sleep(0.5)
    return "every setting stood"


main(scenario)
