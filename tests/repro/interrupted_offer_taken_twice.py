"""An `offer` dies just after its move, and a second folder finishes it. The first makes another offer, and reruns. The request must be taken once, and the other offer must stand."""

from patient import *
from tampering import *

CONTROL = sys.argv[1:] == ["control"]  # There is no other offer.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        first, taker = c.funded(first="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        second, moved = first.restored("second"), threading.Event()

        def offer(name, get):
            return "offer", "--give", 1, "ETH", "--get", get, "USDC", "--out", c.scratch / name

        def submit(requests):
            gateway.pass_on(next(requests))
            moved.set()
            yield from (b"" for _ in requests)

        gateway, named = Gateway(c, submit), lambda name: (*offer(name, 2000), "--request-id", "x")
        ledgers = ",".join(node["url"] for node in c.nodes("ledger"))
        line = ["wallet", *named("rerun"), "--wallet", first.dir, "--ledger", ledgers]
        c.accepting()
        child = subprocess.Popen([VEIL, *map(str, line), "--gateway", gateway.url], env=ENV)
        c.children.append(child)
        until(moved.is_set, "move")
        child.kill()
        child.wait()
        gateway.server.stop(0)

        steadily(second, *named("standby"))
        CONTROL or steadily(first, *offer("other", 2100))
        steadily(first, *named("rerun"))
        steadily(taker, "accept", c.scratch / "standby")
        outcome(taker, "accept", c.scratch / "rerun")
        sold = taker.held()["ETH"]
        if check(sold == 1, f"one request id offered 1 ETH, and {sold} ETH were taken"):
            CONTROL or steadily(taker, "accept", c.scratch / "other")
        return "it was taken once"


main(scenario)
