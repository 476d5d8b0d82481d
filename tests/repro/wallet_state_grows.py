"""Every command holds a wallet's state file in memory. That must not grow with each withdrawal's fresh account, nor with each payment of another device."""

from patient import *

WITHDRAWALS, PAYMENTS = 6, 4
BYTES_EACH = 20


def state_bytes(wallet):
    wallet("balance")
    (state,) = wallet.dir.glob("chain-" + "?" * 16)
    return state.stat().st_size


def withdrawals(c, fresh, plain):
    """Both have the same history, which moves into files as it grows."""
    for _ in range(WITHDRAWALS):
        steadily(fresh, "withdraw", 1, "USDC")
        steadily(plain, "withdraw", 1, "USDC", "--to", plain.account)
    # A passing refusal adds a move.
    rows = lambda wallet: len(wallet("history", "--all")["history"])
    while rows(fresh) < rows(plain):
        steadily(fresh, "withdraw", 1, "USDC")
    c.settle(fresh, plain)
    more = state_bytes(fresh) - state_bytes(plain)
    print("withdrawals", more)
    check(more < WITHDRAWALS * BYTES_EACH, "the state grows with each withdrawal")


def payments(laptop, payee):
    phone, sizes = laptop.restored("phone"), []
    pay = ("transfer", 1, "USDC", "--to", payee.account)
    for times in (0, PAYMENTS):
        for left in reversed(range(times)):
            laptop(*pay, *["--wait"] * (not left))
        phone(*pay, "--wait", "--request-id", f"after-{times}")
        sizes.append(state_bytes(phone))
    print("payments", sizes)
    check(sizes[1] - sizes[0] < PAYMENTS * BYTES_EACH, "and with each payment of another device")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        fresh, plain = c.funded(fresh="100 USDC 1 FEE", plain="100 USDC 1 FEE")
        withdrawals(c, fresh, plain)
        laptop = c.wallet("laptop")
        laptop("faucet", 100, "USDC", 10, "FEE", "--wait")
        payments(laptop, plain)
        return "the state stayed small"


main(scenario)
