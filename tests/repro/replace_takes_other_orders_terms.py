"""An exchange swaps the ids of a trader's two orders. `replace ID --price` on a second device must not put the price of ETH on BTC."""

from swapping import *

CONTROL = sys.argv[1:] == ["control"]  # The relay changes nothing.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, thief = c.funded(laptop="10 ETH 2 BTC 5 FEE", thief="5000 USDC 5 FEE")
        phone, relay = laptop.restored("phone"), Swapping(c)
        nodes = relay.nodes
        eth = bare(laptop, "sell", 1, "ETH/USDC", "--price", 2000, **nodes)["id"]
        btc = bare(laptop, "sell", 1, "BTC/USDC", "--price", 60000, **nodes)["id"]
        if not CONTROL:
            relay.swap(eth, btc)
        replaced = bare(phone, "replace", eth, "--price", 2100, must=False, **nodes)
        relay.server.stop(0)
        print(
            "replace:",
            replaced.code,
            replaced.json.get("market"),
            replaced.json.get("price"),
            replaced.message,
        )
        bought = thief("buy", 1, "BTC/USDC", "--price", 2100, "--ioc")["filled"]
        check(bought == "0", f"a new price for the order in ETH sold {bought} BTC at 2100 USDC")
        return "the price went to the right order"


main(scenario)
