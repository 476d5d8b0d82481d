"""An order stands on links that another device signed after a refused `replace`. With the exchange down, the laptop cancels it. If that is done, it must never fill. With the exchange up, `--hard` must spend its note."""

from halfway import *

M = "ETH/USDC"


def put_back(c, laptop, taker):
    order = steadily(laptop, "buy", 1, M, "--price", 1600, "--post-only")["id"]
    phone = laptop.restored(f"{laptop.dir.name}-phone")
    half = Halfway(c, phone, "replace", order, "--price", 2500)
    ask = steadily(taker, "sell", 1, M, "--price", 2400)["id"]
    print("replace:", half.finish().message)
    steadily(taker, "cancel", ask)
    return order


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        funds, (exchange,) = "3000 USDC 20 FEE", c.nodes("exchange")
        heard, unheard, taker = c.funded(heard=funds, unheard=funds, taker="5 ETH 5 FEE")
        done = steadily(heard, "cancel", put_back(c, heard, taker), "--hard")
        check(done["moves"], "a hard cancel spent no note")

        order = put_back(c, unheard, taker)
        veil("cluster", "stop", "--dir", c.dir, exchange["name"])
        codes = [unheard.attempt("cancel", order, *it).code for it in ([], ["--hard"])]
        c.start(exchange)
        until(lambda: not taker.attempt("book", M).code, "exchange")
        sold = steadily(taker, "sell", 1, M, "--price", 1600, "--ioc")["filled"]
        check(all(codes) or sold == "0", f"the cancels gave {codes}, and it bought {sold} ETH")
        return "no order could fill after a cancel that was done"


main(scenario)
