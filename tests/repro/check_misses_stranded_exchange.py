"""A gateway is added and the first one dies: `cluster status --check` may pass only if the exchange takes orders."""

from fleet import *


def scenario():
    with fleet(exchange=3) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.ready(*c.add(gateway=1))
        c.kill("gateway-1" if CONTROL else "gateway-0")
        time.sleep(10)
        order = alice.attempt("sell", 1, "ETH/USDC", "--price", 200)
        status = veil("cluster", "status", "--check", "--dir", c.dir, must=False)
        say(
            "the order is",
            order["outcome"],
            order.message[:90],
            "| --check exits",
            status.code,
            "| /ready",
            c.http("exchange-0", "/ready")[0],
        )
        check(
            status.code or not order.code,
            "the exchange refuses every order, and `cluster status --check` exits 0 with `trading` true",
        )
        return "the status agrees with the exchange"


main(scenario)
