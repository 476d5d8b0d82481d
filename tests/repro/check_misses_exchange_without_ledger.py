"""An exchange loses the ledger, and the fee changes. It then refuses every order, so `cluster status --check` must fail (M3). In the control the link stays up."""

import re

from cuttable import Link
from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="10 ETH 5 FEE")
        config = c.home("exchange-0") / "node.toml"
        address = re.search("ledger@(.*?)/", config.read_text())[1]
        link = Link(address)
        config.write_text(config.read_text().replace(f"@{address}/", f"@{link.address}/"))
        c.stop("exchange-0"), c.start("exchange-0"), c.trading(), c.blocks(3)
        if not CONTROL:
            link.cut()
        starts = c.operator("set-fee", "0.0016")["from_block"]
        until(lambda: c.ledger("status")["final_height"] > starts + 5, "new fee", 120, 1)
        sale = alice.attempt("sell", 1, "ETH/USDC", "--price", 2000)
        # A refusal that passes also fails it, so it gets several turns.
        for _ in range(20):
            status = veil("cluster", "status", "--check", "--dir", c.dir, must=False)
            if not status.code:
                break
            time.sleep(1)
        check(status.code or not sale.code, f"`--check` exits 0, though {sale.message}")
        return "the status agrees with the exchange"


main(scenario)
