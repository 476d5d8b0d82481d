"""The folder that signed an order cancels it with `--hard` after it has ended, and its note is gone. That must be done, and end nothing else."""

from patient import *


def sell(wallet, price):
    return steadily(wallet, "sell", 1, "ETH/USDC", "--price", price)["id"]


def replaced(wallet, taker):
    order = sell(wallet, 3000)
    new = steadily(wallet, "replace", order, "--price", 2000)["id"]
    steadily(taker, "buy", "0.1", "ETH/USDC", "--price", 2000, "--ioc")
    return order, new


def elsewhere(wallet, taker):
    order, other = sell(wallet, 5000), sell(wallet, 9000)
    steadily(wallet.restored("phone"), "cancel", order, "--hard")
    return order, other


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        funds = "10 ETH 5 FEE"
        *wallets, taker = c.funded(replaced=funds, elsewhere=funds, taker="9000 USDC 5 FEE")
        for case, wallet in zip((replaced, elsewhere), wallets, strict=True):
            order, other = case(wallet, taker)
            done = outcome(wallet, "cancel", order, "--hard")
            told = done.code, wallet("orders", other)["status"]
            check(told == (0, "open"), f"{case.__name__}: the cancel and the other order: {told}")
        return "each cancel was done"


main(scenario)
