"""A withdrawal needs what an open order has received and several other notes, so the desk gathers its funds. The command
is killed during that. Its rerun must list every move that the request has paid for."""

from patient import *
from withholding import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        owner, taker = c.funded(owner="10 ETH 50 USDC 1 FEE", taker="900 USDC 1 FEE")
        steadily(owner, "sell", 5, "ETH/USDC", "--price", 100)
        steadily(taker, "buy", 1, "ETH/USDC", "--price", 100)
        for _ in range(3):
            owner("fund", 10, "USDC")
        c.settle(owner)
        moves = lambda: {row["receipt"] for row in rows_of(owner) if row["kind"] == "move"}
        before, request = moves(), ("withdraw", 180, "USDC", "--request-id", "out")
        killed_at(owner, request, 0).deliver()
        if not moves() - before:
            raise Broken("the killed run made no move")
        listed, paid = set(outcome(owner, *request)["moves"]), moves() - before
        check(listed == paid, f"the request made {len(paid)} moves, and lists {len(listed)}")
        return "the rerun listed every move"


main(scenario)
