"""Two devices in turn put an order back after a refused `replace`, and the exchange goes down. If the first one's hard cancel is done, the order must not fill."""

from halfway import *

M = "ETH/USDC"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (exchange,) = c.nodes("exchange")
        laptop, taker = c.funded(laptop="3000 USDC 20 FEE", taker="5 ETH 5 FEE")
        order = steadily(laptop, "buy", 1, M, "--price", 1600, "--post-only")["id"]
        for device in laptop, laptop.restored("phone"):
            replacing = Halfway(c, device, "replace", order, "--price", 2500)
            ask = steadily(taker, "sell", 1, M, "--price", 2400)["id"]
            check(replacing.finish().code, "(setup) the replacement was taken")
            steadily(taker, "cancel", ask)
        veil("cluster", "stop", "--dir", c.dir, exchange["name"])
        cancel = laptop.attempt("cancel", order, "--hard")
        c.start(exchange)
        until(lambda: not taker.attempt("book", M).code, "exchange")
        sold = steadily(taker, "sell", 1, M, "--price", 1600, "--ioc")["filled"]
        check(cancel.code or sold == "0", f"the hard cancel was done, and it bought {sold} ETH")
        return "no fill after a cancel that was done"


main(scenario)
