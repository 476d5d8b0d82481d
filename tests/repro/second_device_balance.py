"""One device deposits 100 USDC. Until that is final, `balance` on another device must show the funds somewhere, or not call itself up to date."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def total(report):
    return sum(
        amounts(report[field]).get("USDC", 0)
        for field in ("balances", "arriving", "ledger_balances")
    )


def scenario():
    with cluster("3s", "--exchanges", 0, "--sequencers", 1) as c:
        laptop = c.wallet("laptop")
        laptop("faucet", 100, "USDC", "--wait")
        c.blocks(4)
        looker = laptop if CONTROL else laptop.restored("phone")
        laptop("deposit", 100, "USDC")
        for flags in ((), ("--wait",)):
            seen = looker("balance", *flags)
            check(
                total(seen) == 100 or not seen["up_to_date"],
                f"`{' '.join(('balance', *flags))}` on the second device shows {total(seen)} of 100 USDC in balances, arriving and ledger_balances together, with up_to_date true",
            )
        return "the funds were always counted once"


main(scenario)
