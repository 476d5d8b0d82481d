"""An exchange confirms a cancel, and lets the order fill all the same. In the control the cancel is `--hard`."""

from false_exchange import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="5000 USDC 5 FEE")
        exchange = FalseExchange(c, maker)
        order = maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        if (status := maker("cancel", order, *["--hard"] * CONTROL)["status"]) != "cancelled":
            raise Broken(f"the cancel left the order {status}")
        print("placed:", exchange.pass_on())
        bought = take(taker)
        exchange.server.stop(0)
        check(bought == "0", f"the cancelled order sold {bought} ETH")
        return "the cancel held"


main(scenario)
