"""A buy fills completely, and its owner offers the ETH for sale. A late `cancel --hard` of the buy, which can never fill again, must leave that sale open. In the control the cancel is a plain one."""

from patient import *

HARD = () if sys.argv[1:] == ["control"] else ("--hard",)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        trader, other = c.funded(trader="5 ETH 50000 USDC 50 FEE", other="5 ETH 1000 USDC 5 FEE")
        buy = steadily(trader, "buy", 1, "ETH/USDC", "--price", 2000)["id"]
        steadily(other, "sell", 1, "ETH/USDC", "--price", 2000, "--ioc")
        if trader("orders", buy)["status"] != "filled":
            raise Broken("the buy did not fill")
        c.settle(trader)
        sale = steadily(trader, "sell", 1, "ETH/USDC", "--price", 2100)["id"]
        steadily(trader, "cancel", buy, *HARD)
        status = trader("orders", sale)["status"]
        bought = steadily(other, "buy", 1, "ETH/USDC", "--price", 2100, "--ioc")["filled"]
        check(
            (status, bought) == ("open", "1"),
            f"after the cancel of a filled buy, the sale is {status} and sells {bought} ETH",
        )
        return "the sale stayed open"


main(scenario)
