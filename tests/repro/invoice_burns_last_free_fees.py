"""A shop has most of its FEE in an offer, and many expired invoices. `invoice` must leave it the FEE for four actions."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]  # It has the same free FEE, and no offer.


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        (shop,) = c.funded(shop="0.0048 FEE" if CONTROL else "1 FEE")
        if not CONTROL:
            shop("offer", "--give", "0.994", "FEE", "--get", 1, "ETH", "--out", c.scratch / "offer")
        till = Daemon(shop)
        for number in range(64):
            time.sleep(3 if number == 49 else 0)
            till.post("/invoice", must=False, amount="1", asset="USDC", expires="1s")
        left = shop.held("available", fee=True).get("FEE", 0)
        check(left >= Decimal("0.0032"), f"`invoice` left {left} FEE available, of 0.0048")
        return "the FEE for four actions was left"


main(scenario)
