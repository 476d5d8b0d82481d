"""What two folders that run one request id for an order cannot agree on. Each part of the finding is in docs/known-issues.md."""

from books import *
from patient import *


def sell(amount, name):
    return "sell", amount, "ETH/USDC", "--price", 2000, "--request-id", name


def refused(c, first, standby):
    if outcome(first, *sell(6, "short")).kind != "refused":
        raise Broken("it sold more than it had")
    first("fund", 5, "ETH", 1, "FEE")
    c.accepting()
    check(outcome(standby, *sell(6, "short")).code, "an order was placed after its refusal")


def apart(c, *folders):
    nodes = {"ledger": c.nodes("ledger"), "gateway": c.nodes("gateway")}
    for folder, exchange in zip(folders, c.exchanges(), strict=True):
        c.accepting()
        told = bare(folder, *sell(1, "apart"), exchange=[exchange], **nodes)
    check(told["repeated"], "one request has an order on each exchange")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        cases = refused, apart
        wallets = c.funded(**{it.__name__: "5 ETH 5 FEE" for it in cases})
        for case, wallet in zip(cases, wallets, strict=True):
            case(c, wallet, wallet.restored(f"{case.__name__}-standby"))
        return "the folders agreed each time"


main(scenario)
