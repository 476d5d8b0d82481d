"""A cluster of VEIL_OLD (0.6.0) is upgraded, while the disk of its exchange is full. `operator upgrade` is run, and run again if it says so. Once it
has succeeded and the status says that orders work, they must. The control leaves the disk free. Needs root."""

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
            if not CONTROL:
                disk.fill()
            alice("sell", 1, "ETH/USDC", "--price", 200)

            first = c.operator("upgrade", must=False)
            say("first run:", first.code, first.message)
            if (again := c.operator("upgrade", must=False)).code:
                check("full disk" in again.message, f"the rerun names no cause: {again.message}")
                disk.free()
                c.operator("upgrade")
            c.blocks(8)
            status = veil("cluster", "status", "--dir", c.dir, "--check", must=False)
            sale = alice.attempt("sell", 1, "ETH/USDC", "--price", 201)
            say(c.http("exchange-0", "/ready"), c.http("exchange-0", "/health"), sale.json)
            check(
                not sale.code,
                f"`operator upgrade` succeeded and `status --check` exited {status.code}, "
                f"but a new order is {sale.json.get('outcome')}: {sale.message}",
            )
            c.kill("exchange-0")
        return "orders work under the latest rules"


private_mounts()
main(scenario)
