"""On a full disk `cancel` takes the order off the book, and then exits 1 with `failed`, which means that it did not."""

from faulty import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="50 ETH 5 FEE", taker="1 FEE")
        with Disk(maker.dir, 16) as disk:
            maker("sell", 1, "ETH/USDC", "--price", 2000)
            (order,) = maker("orders")["orders"]
            if not CONTROL:
                disk.fill()
            cancel = maker.attempt("cancel", order["id"])
            is_gone = taker("book", "ETH/USDC")["ask"] is None
            print("cancel:", cancel.code, cancel.out.strip()[:330], "\nthe order is gone:", is_gone)
            check(
                not (is_gone and cancel.code == 1),
                f"the order is off the book, and `cancel` exits 1 with `{cancel.json.get('outcome')}` "
                f"and ended_orders {cancel.json.get('error', {}).get('ended_orders')}",
            )
        return "the exit status agrees with the book"


private_mounts()
main(scenario)
