"""`cancel --all --hard` in wallets with little FEE. It must spend an order's note if it can pay for that, and leave a forced exit of other notes alone."""

from patient import *

CANCEL = ("cancel", "--all", "--hard")


def scenario():
    with cluster("2s", "--sequencers", 1, "--exchange-members", 1) as c:
        tight, leaving = c.funded(tight="1 ETH 0.006 FEE", leaving="20000 USDC 0.5 FEE")
        tight("faucet", 6, "BTC", 6, "USDC")
        steadily(tight, "sell", 1, "ETH/USDC", "--price", 9000, "--fills", 1)
        for token in ["BTC", "USDC"] * 6:
            tight("deposit", 1, token)
        c.blocks(8)
        c.accepting()
        told = until(lambda: not is_put_off(it := outcome(tight, *CANCEL)) and it, "cancel", 60, 1)
        check(told.json.get("error", told.json)["moves"], f"nothing was spent: {told.message}")

        c.accepting()
        leaving("exit", "--force")
        check(not steadily(leaving, *CANCEL)["moves"], "the cancel spent a note that was leaving")
        return "the order's note was spent, and the exit went on"


main(scenario)
