"""Another device's `cancel --hard` is killed once its move has been taken. Its rerun must be `done`, and pay for no second move."""

from halfway import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (laptop,) = c.funded(laptop="5 ETH 5 FEE")
        phone = laptop.restored("phone")
        for flags in (), ("--request-id", "stop"):
            order = steadily(laptop, "sell", 1, "ETH/USDC", "--price", 2000)["id"]
            cancel, before = ("cancel", order, "--hard", *flags), laptop.held(fee=True)["FEE"]
            Halfway(c, phone, *cancel).kill()
            again = outcome(phone, *cancel)
            check(
                again.json.get("status") == "cancelled", f"the rerun gave {again.code}: {again.out}"
            )
            paid = before - laptop.held(fee=True)["FEE"]
            check(paid == Decimal("0.0008"), f"one hard cancel cost {paid} FEE")
        return "each rerun was done"


main(scenario)
