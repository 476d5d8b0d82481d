"""`replace ID --amount` on a second device keeps the order's price. A dishonest exchange must not be able to choose that price. In the control it is honest."""

from patient import *
from relaying import *

CONTROL = sys.argv[1:] == ["control"]
# 2000 and 1 USDC for an ETH, as fractions of base units.
TRUE_PRICE, FALSE_PRICE = uint(20, 64) + uint(1, 64), uint(1, 64) + uint(100, 64)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, thief = c.funded(laptop="10 ETH 5 FEE", thief="100 USDC 5 FEE")
        phone, relay = laptop.restored("phone"), Rewriting(c)
        order = steadily(laptop, "sell", 1, "ETH/USDC", "--price", 2000, *relay.flags)["id"]
        if not CONTROL:
            relay.swap(TRUE_PRICE, FALSE_PRICE)
        c.accepting()
        replaced = phone("replace", order, "--amount", 5, *relay.flags, must=CONTROL)
        print("replace:", replaced.code, replaced.json.get("price"), replaced.message)
        bought = steadily(thief, "buy", 5, "ETH/USDC", "--price", 1, "--ioc")["filled"]
        check(
            bought == "0",
            f"the owner never named a price below 2000, and sold {bought} ETH at 1 USDC",
        )
        return "the price stayed the owner's"


main(scenario)
