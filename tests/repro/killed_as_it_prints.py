"""A command is killed at the very moment that it prints `done`. It is not unfinished, and the next equal command is a new one."""

import fcntl

from books import *

CONTROL = sys.argv[1:] == ["control"]


def killed_by_its_output(wallet, *args):
    """The kernel sends the signal from within the command's own write."""
    reader, writer = os.pipe()
    with open(wallet.dir / "lock") as lock, open(reader) as output:
        # The command waits for its folder until the trap is set.
        fcntl.flock(lock, fcntl.LOCK_EX)
        child = wallet.spawn(*args, stdout=writer)
        os.close(writer)
        if not CONTROL:
            fcntl.fcntl(reader, fcntl.F_SETOWN, child.pid)
            fcntl.fcntl(reader, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(reader, fcntl.F_SETFL, os.O_ASYNC)
        fcntl.flock(lock, fcntl.LOCK_UN)
        child.communicate(timeout=120)
        printed = Result(child.returncode, output.read(), "")
    if printed.json.get("outcome") != "done" or printed.code != (0 if CONTROL else -signal.SIGKILL):
        raise Broken(f"the command gave {printed.code} and {printed.out}")


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, shop = c.wallet("payer"), c.wallet("shop")
        payer("faucet", 100, "USDC", "--wait")
        pay = ("transfer", 10, "USDC", "--to", shop.account, "--wait")
        killed_by_its_output(payer, *pay)
        unfinished = payer("balance")["unfinished"]
        check(not unfinished, f"a command that printed `done` is unfinished: {unfinished}")
        payer(*pay)
        paid = on_ledger(shop, "USDC")
        check(paid == 20, f"two payments of 10 USDC that each printed `done` paid {paid}")
        return "what was printed counts as reported"


main(scenario)
