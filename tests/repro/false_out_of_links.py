"""An exchange hides an order's first fill, and says that it has run out of fees. No renewal may let it sell more than its size. In the control the exchange is honest."""

from patient import *
from relaying import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="10 ETH 5 FEE", buyer="50000 USDC 5 FEE")
        exchange = Relay(c) if CONTROL else Forging(c, Forging.OUT_OF_FEES)
        steadily(buyer, "buy", "0.1", "ETH/USDC", "--price", 2000)
        sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id", "sale", *exchange.flags)
        until(lambda: seller.attempt(*sell) and "ETH" in buyer.held(), "fill")
        if not CONTROL and not exchange.hidden:
            raise Broken("the exchange told no lie")
        seller.attempt(*sell)
        take(buyer, 5)
        gone = 10 - seller.held()["ETH"]
        check(gone <= 1, f"one `sell 1 ETH/USDC` sold {gone} ETH")
        return f"it sold {gone} ETH"


main(scenario)
