"""A fill that `buy` reported with a receipt must show as `broken` after a freeze, and `wallet challenge` must collect 500 FEE for it.

The taker buys twice, the only prover dies, and the rollup freezes before she runs another command.
With `control`, she runs `balance` once before the freeze.
"""

from lib import *
from patient import steadily


def scenario():
    flags = "--exit-delay", 40, "--exchange-members", 1, "--sequencers", 1
    with cluster("1s", *flags) as c:
        maker, taker = c.funded(maker="100 ETH 1 FEE", taker="1000 USDC 5 FEE")
        steadily(maker, "sell", 50, "ETH/USDC", "--price", 2)
        carol = c.wallet("carol")
        carol("faucet", 1, "ETH")
        is_final = lambda row: row["status"] == "final"
        until(lambda: all(map(is_final, maker("history", "--all")["history"])), "finality", 120, 1)

        steadily(taker, "buy", 1, "ETH/USDC", "--price", 2, "--ioc")
        bought = steadily(taker, "buy", 7, "ETH/USDC", "--price", 2, "--ioc")
        (receipt,) = (fill["receipt"] for fill in bought["fills"])
        if "control" in sys.argv:
            taker("balance")
        c.kill(*c.nodes("prover"))
        carol("deposit", 1, "ETH")
        until(lambda: c.ledger("status")["frozen"], "freeze", 100, 1)
        c.blocks(4)
        if (status := veil("receipt", "--cluster", c.dir, receipt)["status"]) != "broken":
            raise Broken(f"the fill's receipt is {status}")

        taker("balance")
        rows = taker("history", "--all")["history"]
        shown = [row["status"] for row in rows if row["receipt"] == receipt]
        check(
            shown == ["broken"],
            f"the ledger calls the fill's receipt broken, and `history --all` shows it as {shown or 'nothing'}",
        )
        challenged = taker("challenge")
        check(
            receipt in [it["receipt"] for it in challenged["challenges"]],
            f"`wallet challenge` did not present the fill's receipt, and paid {challenged['paid']['amount']} FEE "
            "for a move and two fills",
        )
        return "the broken fill is in the history, and was compensated"


main(scenario)
