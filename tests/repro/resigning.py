"""An order that another device has had to sign anew."""

from patient import *

M = "ETH/USDC"


def sell_into(taker, amount):
    return steadily(taker, "sell", amount, M, "--price", 1600, "--ioc")["filled"]


def resigned(laptop, taker, *devices):
    """The laptop bids for 1 ETH. For each device a quarter fills, and it sells those proceeds out of the bid's note."""
    order = steadily(laptop, "buy", 1, M, "--price", 1600, "--post-only")["id"]
    for device in devices:
        if sell_into(taker, "0.25") != "0.25":
            raise Broken("the bid did not trade")
        steadily(device, "sell", "0.25", M, "--price", 9000)
    return order
