"""The only exchange is removed. `cluster status --check` must pass only if orders work. In the control the exchange stays."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        if not CONTROL:
            veil("cluster", "remove", "--dir", c.dir, "exchange-0")
        sale = alice.attempt("sell", 1, "ETH/USDC", "--price", 200)
        verdict = veil("cluster", "status", "--dir", c.dir, "--check", must=False)
        check(
            verdict.code or not sale.code,
            f"`status --check` gives 0, and every order fails: {sale.message}",
        )
        return "the check agrees with what works"


main(scenario)
