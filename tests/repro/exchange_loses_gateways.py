"""The only gateway is replaced with `cluster add` and `cluster remove`. Orders must trade afterwards, also once the exchange has restarted, and the status must say so."""

from fleet import *
from patient import steadily
from taking import best_ask, take


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        maker, taker = c.funded(maker="5 ETH 1 FEE", taker="9000 USDC 1 FEE")
        steadily(maker, "sell", 2, "ETH/USDC", "--price", 2000)
        c.ready(*c.add(gateway=1))
        veil("cluster", "remove", "gateway-0", "--dir", c.dir)
        c.kill("gateway-0")
        check(take(taker) == "1", "nothing trades beside the new gateway")
        c.stop("exchange-0")
        c.start("exchange-0")
        check(
            within(60, lambda: best_ask(taker)) and take(taker) == "1",
            "nothing trades after a restart",
        )
        is_well = lambda: not veil("cluster", "status", "--check", "--dir", c.dir, must=False).code
        check(within(60, is_well), "orders trade, and `cluster status --check` fails")
        return "the exchange outlived its gateway"


main(scenario)
