"""A daemon dies while a command's order is on its way. The command tries on its own desk, and meets an overload.

It may not say `failed`, as the daemon's order then opens, and a rerun would place another.
"""

from losing import *

CONTROL = sys.argv[1:] == ["control"]  # The exchange is not overloaded.
NEVER_NANOS = 10**18


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (wallet,) = c.funded(wallet="5 ETH 5 FEE")
        sale = ("sell", 1, "ETH/USDC", "--price", 2000)
        link = Lossy(c)
        daemon = Daemon(wallet, *link.flags)
        command = link.start(wallet, *sale)
        if CONTROL:
            link.deliver()
        else:
            link.spacing_nanos = NEVER_NANOS
        daemon.kill()
        outcome = json.loads(command.communicate(timeout=120)[0])["outcome"]
        check(outcome != "failed", "the command said `failed` while its order was on the way")
        if outcome != "done":
            link.deliver()
            until(lambda: wallet.attempt(*sale).code == 0, "order", 60, 1)
        placed = len(wallet("orders")["orders"])
        check(placed == 1, f"one command and its rerun placed {placed} orders")
        return f"the command said `{outcome}`, and one order was placed"


main(scenario)
