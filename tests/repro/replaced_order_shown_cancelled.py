"""The folder that placed an order looks while another device has spent its note to replace it. The order must be `open` during its pause, and `replaced` in the end, also if the replacement comes after the pause."""

from patient import *
from tampering import *

PAUSE_S = 30


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        late, prompt = c.funded(late="3000 USDC 20 FEE", prompt="3000 USDC 20 FEE")
        moved = threading.Event()

        def submit(requests):
            gateway.pass_on(next(requests))
            moved.set()
            yield from (b"" for _ in requests)

        gateway = Gateway(c, submit)
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        target = ["--ledger", urls("ledger"), "--exchange", urls("exchange")]

        def half_replace(here):
            """Returns the old order, and what finishes its replacement."""
            old = steadily(here, "buy", 1, "ETH/USDC", "--price", 1600)["id"]
            there = here.restored(f"{here.dir.name}-phone")
            replace = ("replace", old, "--price", "2500")
            line = [VEIL, "wallet", *replace, "--wallet", there.dir, *target]
            moved.clear()
            child = subprocess.Popen([*line, "--gateway", gateway.url], env=ENV)
            c.children.append(child)
            until(moved.is_set, "move")
            child.kill()
            child.wait()
            return old, lambda: steadily(there, *replace)

        def judge(here, old):
            rows = here("orders", "--all")["orders"]
            shown = [it["status"] for it in (*rows, here("orders", old).json) if it["id"] == old]
            check(shown == ["replaced"] * 2, f"after a {here.dir.name} replacement it is {shown}")

        lapsing, finish_late = half_replace(late)

        started = time.monotonic()
        old, finish_promptly = half_replace(prompt)
        status = prompt("orders", old)["status"]
        if time.monotonic() - started < PAUSE_S - 5:
            check(status == "open", f"during its pause the order is {status}")
        finish_promptly()
        judge(prompt, old)

        until(lambda: not late("orders")["orders"], "end of the pause", 120, 1)
        finish_late()
        judge(late, lapsing)
        gateway.server.stop(0)
        return "the order was replaced each time"


main(scenario)
