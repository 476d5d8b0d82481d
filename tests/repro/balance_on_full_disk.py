"""A wallet whose disk is full must still show its balance and history, and must not pay what it cannot save."""

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        (trader,) = c.funded(trader="100 USDC 1 FEE")
        trader("withdraw", 25, "USDC", "--request-id", "out-1")
        with Disk(trader.dir, 16) as disk:
            if not CONTROL:
                disk.fill()
                check(trader.attempt("withdraw", 5, "USDC").code != 0, "it paid without saving")
            c.blocks(5)
            balance, history = trader.attempt("balance"), trader.attempt("history")
            check(balance.code == 0, f"`balance` exits {balance.code}: {balance.message}")
            check(history.code == 0, f"`history` exits {history.code}: {history.message}")
            held = amounts(balance["balances"])
            check(held == {"USDC": 75}, f"a wallet with 75 USDC shows {show(held)}")
        return "the balance was shown"


private_mounts()
main(scenario)
