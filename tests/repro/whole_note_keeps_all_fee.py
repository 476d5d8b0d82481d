"""A wallet's only order rests on the note that has all of its FEE, and needs none of it. `withdraw all FEE` must take that FEE, and leave the order open.
The control's order lasts for a day, so it is split off at once."""

from field_busy import *


def scenario():
    with cluster("1s", *SMALL) as c:
        maker, alice = c.funded(maker="1 ETH 1 FEE", alice="5000 USDC 2 FEE")
        steadily(maker, "sell", 1, "ETH/USDC", "--price", 2000)
        steadily(alice, "buy", 1, "ETH/USDC", "--price", 2000, "--ioc")
        expires = "1d" if CONTROL else "55s"
        sale = steadily(alice, "sell", "0.5", "ETH/USDC", "--price", 3000, "--expires", expires)
        if bool(sale["moves"]) != CONTROL:
            raise Broken(f"the order took {len(sale['moves'])} moves")
        available = alice.held("available", fee=True)["FEE"]
        result = outcome(alice, "withdraw", "all", "FEE")
        if check(not result.code, f"{available} FEE is available, but {result.message}"):
            taken = amounts(result["funds"], fee=True)["FEE"]
            check(taken >= available - 3 * FEE, f"it took {taken} of {available} FEE")
        status = alice("orders", sale["id"])["status"]
        check(status in ("open", "expired"), f"the order is {status}")
        return "the FEE was withdrawn"


main(scenario)
