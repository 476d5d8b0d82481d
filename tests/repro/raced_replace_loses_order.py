"""A `replace` has merged the old order's note when another device places an order with the new one. The refusal must leave the old order, and the other device's too."""

from patient import *
from tampering import *

M = "ETH/USDC"
BOTH = [("2000", "1"), ("3000", "0.5")]


def raced(c, here):
    """The exit status of the `replace`, the orders that it leaves, and the best ask."""
    old = steadily(here, "sell", 1, M, "--price", 2000)["id"]
    there = here.restored(f"{here.dir.name}-phone")
    moved, placed = threading.Event(), threading.Event()

    def submit(requests):
        for reply in gateway.honestly(requests):
            if reply:
                moved.set()
                while not placed.wait(0.1):
                    yield b""
            yield reply

    gateway = Gateway(c, submit)
    urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
    target = ["--ledger", urls("ledger"), "--exchange", urls("exchange"), "--gateway", gateway.url]
    line = [VEIL, "wallet", "replace", old, "--amount", "2", "--wallet", here.dir, *target]
    child = subprocess.Popen(line, env=ENV)
    c.children.append(child)
    until(moved.is_set, "move")
    until(lambda: not there.attempt("sell", "0.5", M, "--price", 3000).code, "other order")
    placed.set()
    code = child.wait(120)
    gateway.server.stop(0)
    left = sorted((it["price"], it["amount"]) for it in here("orders")["orders"])
    # A paused order is listed too, and only the book leaves it out.
    return code, left, there("book", M)["ask"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        # On a busy machine the pause can run out, or the operator refuse a move. The bug showed every time.
        for here in c.funded(**dict.fromkeys(("first", "second", "third"), "2 ETH 5 FEE")):
            code, left, best = raced(c, here)
            if (code, left, best) == (1, BOTH, "2000"):
                return "the replacement was refused, and both orders stand"
        return check(False, f"the replacement gave {code}, and left {left} and an ask at {best}")


main(scenario)
