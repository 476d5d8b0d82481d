"""A confirmed cancel must hold if the exchange goes back to a snapshot, and reaches its gateway only some seconds after it starts. The gateway runs throughout. In the control the link stays up."""

import re

from cuttable import Link
from snapshots import *


def scenario():
    with one_order() as (c, exchange):
        config = exchange.folder / "node.toml"
        address = re.search("gateway@(.*?)/", config.read_text())[1]
        link = Link(address)
        config.write_text(config.read_text().replace(f"@{address}/", f"@{link.address}/"))
        exchange.cancel_after_snapshot()
        with exchange.stopped():
            exchange.go_back()
            if not CONTROL:
                link.cut()
        link.is_cut = False
        c.blocks(5)
        return exchange.check_cancel_held()


main(scenario)
