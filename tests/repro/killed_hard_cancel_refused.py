"""Another device's `cancel --hard` is killed just before or after its move is taken, on an order that has traded or has not. Its rerun must be `done`, and pay for no second move."""

import itertools

from halfway import *
from taking import take


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, taker = c.funded(laptop="5 ETH 5 FEE", taker="5000 USDC 5 FEE")
        phone = laptop.restored("phone")
        for has_traded, is_named, is_taken in itertools.product((False, True), repeat=3):
            order = steadily(laptop, "sell", 1, "ETH/USDC", "--price", 2000)["id"]
            if has_traded:
                take(taker, "0.25")
            cancel = ("cancel", order, "--hard", *["--request-id", order] * is_named)
            before = laptop.held(fee=True)["FEE"]
            Halfway(c, phone, *cancel, is_taken=is_taken).kill()
            phone("balance")
            again = outcome(phone, *cancel)
            check(
                again.json.get("status") == "cancelled", f"the rerun gave {again.code}: {again.out}"
            )
            paid = before - laptop.held(fee=True)["FEE"]
            check(paid == Decimal("0.0008"), f"one hard cancel cost {paid} FEE")
        return "each rerun was done"


main(scenario)
