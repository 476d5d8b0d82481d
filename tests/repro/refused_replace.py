"""A `replace` that is refused must leave the old order on the book."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        maker, other, poor = c.funded(
            maker="10 ETH 50000 USDC 5 FEE", other="10 ETH 5 FEE", poor="3000 USDC 5 FEE"
        )

        def judge(what, wallet, order, *change):
            done = wallet.attempt("replace", order, *change)
            old = wallet("orders", order)
            print(
                f"{what}: exit {done.code} {done.json.get('outcome')} {done.message!r}; the old order is {old['status']}"
            )
            if done.code == 1:
                check(
                    old["status"] == "open",
                    f"{what} was refused with exit 1, and the old order is {old['status']}",
                )
            else:
                check(done.code == 0, f"{what} gave {done.code}")
            wallet("cancel", "--all")

        other("sell", 1, "ETH/USDC", "--price", 2010)
        bid = maker("buy", 1, "ETH/USDC", "--price", 2000, "--post-only")["id"]
        judge(
            "a post-only bid moved onto the ask",
            maker,
            bid,
            "--price",
            "2005.001" if CONTROL else 2010,
        )
        other("cancel", "--all")

        maker("sell", 1, "ETH/USDC", "--price", 2010)
        bid = maker("buy", 1, "ETH/USDC", "--price", 2000)["id"]
        judge(
            "a bid moved onto its owner's ask",
            maker,
            bid,
            "--price",
            "2005.001" if CONTROL else 2010,
        )

        bid = poor("buy", 1, "ETH/USDC", "--price", 2000)["id"]
        judge(
            "a bid moved off the tick", poor, bid, "--price", "1999.999" if CONTROL else "2000.001"
        )

        bid = poor("buy", 1, "ETH/USDC", "--price", 2000)["id"]
        c.operator("market", "ETH/USDC", "--halt")
        judge("a bid moved in a halt", poor, bid, "--price", 1999 if CONTROL else 2500)
        return "every refused replace left the old order open"


main(scenario)
