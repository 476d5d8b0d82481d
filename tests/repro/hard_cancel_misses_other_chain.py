"""An order has been signed anew by its own device and by another. With the exchange down, the first cancels it by its id. That must be done, and it must never fill. With `--hard` it must spend the note."""

from resigning import *
from taking import best_ask


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        funds, (exchange,) = "3000 USDC 20 FEE", c.nodes("exchange")
        plain, hard, taker = c.funded(plain=funds, hard=funds, taker="5 ETH 5 FEE")
        for laptop, flags in (plain, []), (hard, ["--hard"]):
            order = resigned(laptop, taker, laptop, laptop.restored(f"{laptop.dir.name}-phone"))
            veil("cluster", "stop", "--dir", c.dir, exchange["name"])
            done = steadily(laptop, "cancel", order, *flags)
            check(
                done["ended_orders"] == [order], f"the cancel {flags} ended {done['ended_orders']}"
            )
            check(
                len(done["moves"]) == len(flags),
                f"the cancel {flags} made {len(done['moves'])} moves",
            )
            c.start(exchange)
            until(lambda: best_ask(taker), "book")
            sold = sell_into(taker, 1)
            check(sold == "0", f"the cancel {flags} was done, and the order bought {sold} ETH")
        return "no order could fill after its cancel"


main(scenario)
