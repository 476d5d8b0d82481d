"""An exchange swaps the ids of a trader's two orders. `replace ID --price` on a second device must not put the price of ETH on BTC. In the control it swaps nothing."""

from patient import *
from relaying import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, thief = c.funded(laptop="10 ETH 2 BTC 5 FEE", thief="5000 USDC 5 FEE")
        phone, relay = laptop.restored("phone"), Rewriting(c)
        eth = steadily(laptop, "sell", 1, "ETH/USDC", "--price", 2000, *relay.flags)["id"]
        btc = steadily(laptop, "sell", 1, "BTC/USDC", "--price", 60000, *relay.flags)["id"]
        if not CONTROL:
            relay.swap_ids(eth, btc)
        replaced = phone.attempt("replace", eth, "--price", 2100, *relay.flags)
        print("replace:", replaced.code, replaced.json.get("market"), replaced.message)
        bought = steadily(thief, "buy", 1, "BTC/USDC", "--price", 2100, "--ioc")["filled"]
        check(bought == "0", f"a new price for the order in ETH sold {bought} BTC at 2100 USDC")
        return "the price went to the right order"


main(scenario)
