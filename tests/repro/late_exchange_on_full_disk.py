"""A cluster of VEIL_OLD (0.6.0) is upgraded while its exchange is down. The exchange then starts on a full disk, and must take new orders. The control leaves the disk free. Needs root."""

import lib
from faulty import Disk, private_mounts
from fleet import *

NEW = lib.VEIL


def scenario():
    use(OLD)
    with fleet(sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        use(NEW)
        c.stop("exchange-0")
        with Disk(c.home("exchange-0"), 8) as disk:
            for name in list(c.running):
                c.stop(name)
                c.start(name)
                c.ready(name)
            c.accepting()
            c.stop("exchange-0")
            c.operator("upgrade")
            c.blocks(8)
            if not CONTROL:
                disk.fill()
            c.start("exchange-0")
            c.ready("exchange-0")
            is_placed = lambda: not alice.attempt("sell", 1, "ETH/USDC", "--price", 201).code
            check(within(60, is_placed), "the exchange refuses every new order")
            c.kill("exchange-0")
        return "the exchange takes orders under the latest rules"


private_mounts()
main(scenario)
