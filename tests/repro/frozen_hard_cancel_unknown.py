"""After a freeze no order can fill, so `cancel --hard` must be `done`, also with the operator gone and beside a daemon."""

from fleet import *


def scenario():
    with fleet("--exit-delay", 40, sequencer=1, exchange=1) as c:
        (maker,) = c.funded(maker="100 ETH 1 FEE")
        carol = c.wallet("carol")
        carol("faucet", 1, "ETH")
        order = maker("sell", 50, "ETH/USDC", "--price", 100)["id"]
        c.quiet(maker)
        c.kill("prover-0")
        carol("deposit", 1, "ETH")
        until(lambda: c.ledger("status")["frozen"], "freeze", 200, 1)
        c.blocks(6)
        for step in lambda: None, lambda: c.kill("sequencer-0"), lambda: Daemon(maker):
            step()
            for what in order, "--all":
                result = maker.attempt("cancel", what, "--hard")
                check(not result.code, f"`cancel {what} --hard` is {result.kind}: {result.message}")
        return "each cancel was done"


main(scenario)
