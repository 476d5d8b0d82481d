"""The folder that placed an order looks while another device's `replace` is on its way, and that command dies. The order must be `open` then, and `replaced` in the end, whether the first or a rerun does it."""

from losing import *
from patient import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        late, prompt = c.funded(late="3000 USDC 20 FEE", prompt="3000 USDC 20 FEE")
        link = Lossy(c)
        for here in late, prompt:
            old = steadily(here, "buy", 1, "ETH/USDC", "--price", 1600)["id"]
            there, replace = (
                here.restored(f"{here.dir.name}-phone"),
                ("replace", old, "--price", 2500),
            )
            link.lose(there, *replace)
            status = here("orders", old)["status"]
            check(status == "open", f"before its replacement arrives the order is {status}")
            if here is prompt:
                link.deliver()
            steadily(there, *replace)
            rows = (*here("orders", "--all")["orders"], here("orders", old).json)
            shown = [row["status"] for row in rows if row["id"] == old]
            check(shown == ["replaced"] * 2, f"after a {here.dir.name} replacement it is {shown}")
        return "the order was replaced each time"


main(scenario)
