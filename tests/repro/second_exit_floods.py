"""`exit --wait` must end without the operator, and cost about 0.8 FEE for each note, even in a wallet that has left once before.

A maker leaves with `exit --force`, and the operator pays her. She comes back and rests 40 orders. Then the only prover dies, and she leaves again.
With `control`, she has never left before.
"""

from lib import *
from patient import placed

ORDERS, EXIT_DELAY = 40, 60


def scenario():
    flags = "--exit-delay", EXIT_DELAY, "--exchange-members", 1, "--sequencers", 1
    with cluster("1s", *flags) as c:
        (maker,) = c.funded(maker="1 ETH 1 FEE")
        rows = lambda: maker("history", "--all")["history"]
        is_final = lambda: all(row["status"] == "final" for row in rows())
        until(is_final, "finality", 120, 1)
        if "control" not in sys.argv:
            maker("exit", "--force")
            until(lambda: not maker.held() and is_final(), "payment of the first exit", 120, 1)

        maker("faucet", 1000, "ETH", 5, "FEE")
        maker("deposit", 1000, "ETH", 5, "FEE", "--wait")
        bot = Daemon(maker)
        for n in range(ORDERS):
            placed(bot, side="sell", amount="10", price=str(100 + n))
        bot.kill()
        until(is_final, "finality", 120, 1)
        c.kill(*c.nodes("prover"))

        gas = lambda: sum(Decimal(row["fee"]) for row in rows() if row["kind"] == "gas")
        before = gas()
        with meanwhile(lambda: c.ledger("status")["inbox_waiting"], 1) as waiting:
            left = maker.attempt("exit", "--wait", "--force", timeout=150)
        cost, entries = gas() - before, max(waiting)
        print(f"status {left.code}, {entries} inbox entries, {cost} FEE")
        check(
            left.code == 0 and left["finished"],
            f"`exit --wait` gave up with status {left.code}: {left.message[-200:]}",
        )
        check(
            entries <= 10 * ORDERS and cost <= 2 * ORDERS,
            f"to take out {ORDERS} orders' notes, the exit put {entries} entries into the inbox and paid {cost:.0f} FEE",
        )
        return f"she left with {entries} inbox entries, for {cost:.0f} FEE"


main(scenario)
