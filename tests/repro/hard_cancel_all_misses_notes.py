"""`cancel --all --hard` on a phone that knows only the first exchange. If it is done, no order on the second may fill."""

from books import bare
from patient import *

M = "ETH/USDC"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        first, second = c.exchanges()
        nodes = {"ledger": c.nodes("ledger"), "gateway": c.nodes("gateway"), "exchange": [first]}
        poor = c.wallet("unmarked")
        poor("faucet", 1, "ETH")
        deposit = poor.spawn("deposit", 1, "ETH", "0.004", "FEE", "--wait")
        funds = "5 ETH 5 FEE"
        *wallets, taker = c.funded(control=funds, after_offer=funds, taker="9000 USDC 5 FEE")
        finish(deposit)
        for laptop in *wallets, poor:
            name, fills = laptop.dir.name, 10 if laptop is poor else 1
            if name == "after_offer":
                offer = ("--give", 1, "ETH", "--get", 3000, "USDC", "--out", c.scratch / "offer")
                steadily(laptop, "offer", *offer, "--expires", "3s")
                until(lambda: not laptop("balance")["offers"], "end of the offer", 60, 1)
            there = ("--price", 2000, "--exchange", second["name"])
            order = steadily(laptop, "sell", 1, M, "--fills", fills, *there)
            phone = Wallet(c, f"{name}-phone")
            bare(phone, "restore", stdin=laptop.phrase, **nodes)
            done = bare(phone, "cancel", "--all", "--hard", must=False, **nodes)
            bought = outcome(taker, "buy", 1, M, "--ioc", *there).json.get("filled")
            print(
                name, len(order["moves"]), done.code, done.json.get("moves"), done.message, bought
            )
            check(
                done.code or bought != "1",
                f"{name}: the hard cancel was done, and the order filled",
            )
        return "no order filled"


main(scenario)
