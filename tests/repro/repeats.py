"""Kills a command that moves money at each thing that it submits. That is then lost, arrives, or arrives late. The same folder, a copy
and a restored one repeat the request id in every order. Each repeat must be `done`, and the money must have moved once.

Each command has a script of its own, as together they would outlast the limit for one."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count, permutations, product

from patient import steadily
from withholding import *

FATES = ("lost", "arrives", "late")
ORDERS = list(permutations(("same", "copied", "restored")))
AT_ONCE = 6


# Each of these prepares a request that moves 100 USDC, and also returns how to count what has moved.
def transfer(payer, payee):
    payer("faucet", 500, "USDC", "--wait")
    return ("transfer", 100, "USDC", "--to", payee.account), lambda: on_ledger(payee, "USDC")


def transfer_in_shares(payer, payee):
    payer("fund", 500, "USDC")
    for _ in range(2):
        steadily(payer, "withdraw", 60, "USDC")
    payer.cluster.settle(payer)
    return ("transfer", 100, "USDC", "--to", payee.account), lambda: on_ledger(payee, "USDC")


def deposit(payer, _):
    payer("faucet", 500, "USDC", "--wait")
    return ("deposit", 100, "USDC"), lambda: payer.held().get("USDC")


def fund(payer, _):
    return ("fund", 100, "USDC"), lambda: payer.held().get("USDC")


def withdraw(payer, payee):
    payer("fund", 500, "USDC")
    return ("withdraw", 100, "USDC", "--to", payee.account), lambda: on_ledger(payee, "USDC")


def pay(payer, payee):
    payer("fund", 500, "USDC")
    payee("invoice", 100, "USDC", "--out", file := payee.dir.with_suffix(".json"))
    return ("pay", file), lambda: 500 - payer.held()["USDC"]


def accept(payer, payee):
    payer("fund", 500, "USDC")
    payee("fund", 5, "ETH")
    file = payee.dir.with_suffix(".json")
    steadily(payee, "offer", "--give", 1, "ETH", "--get", 100, "USDC", "--out", file)
    return ("accept", file), lambda: 500 - payer.held()["USDC"]


def play(c, prepare, step, fate, order):
    """Returns whether the command has that step."""
    name = "-".join((prepare.__name__, str(step), fate, *order))
    payer, payee = c.wallet(name), c.wallet(name + "-payee")
    request, moved = prepare(payer, payee)
    request = (*request, "--request-id", "bill")
    first = Interrupted(payer, request, step)
    if not first.held:
        check(step and not first.result.code, f"{name}: the first run said {first.result.message}")
        return False
    if fate == "arrives":
        first.deliver()
    folders = {
        "same": payer,
        "copied": payer.copy(name + "-copied"),
        "restored": payer.restored(name + "-restored"),
    }
    # This takes the nonce that a payment was signed for, and changes which accounts could pay.
    if order[1] < order[2]:
        folders["restored"]("faucet", 300, "USDC")
    for folder in order:
        again = folders[folder].attempt(*request)
        check(not again.code, f"{name}: the {folder} folder exits {again.code}: {again.message}")
        if fate == "late" and folder == order[0]:
            first.deliver()
    for folder in folders.values():
        folder("balance", "--wait")
    c.blocks(5)
    c.settle(payer)
    check((total := moved()) == 100, f"{name}: one request id for 100 USDC moved {total}")
    return True


def repeat(prepare):
    first, *others = product(FATES, ORDERS)
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        with ThreadPoolExecutor(AT_ONCE) as pool:
            cases = []
            for step in count():
                if not play(c, prepare, step, *first):
                    break
                cases += [pool.submit(play, c, prepare, step, *it) for it in others]
            played = sum(case.result() for case in cases)
        return f"the money moved once in over {played} cases"
