"""A command is killed while its order is on the way, and its rerun meets an overload. That must not say `failed`."""

from losing import *

CONTROL = sys.argv[1:] == ["control"]  # The exchange is not overloaded.
NEVER_NANOS = 10**18


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        wallets = c.funded(unnamed="5 ETH 5 FEE", named="5 ETH 5 FEE")
        for wallet, name in zip(wallets, [(), ("--request-id", "ask")], strict=True):
            sale = ("sell", 1, "ETH/USDC", "--price", 2000, *name)
            link = Lossy(c)
            link.lose(wallet, *sale)
            if not CONTROL:
                link.spacing_nanos = NEVER_NANOS
                for _ in range(2):
                    told = wallet.attempt(*sale, *link.flags)
                    check(
                        told.code == 3, f"{name}: a rerun exited with {told.code}: {told.message}"
                    )
                new = wallet.attempt("sell", 1, "ETH/USDC", "--price", 2100, *link.flags)
                if "overloaded" not in new.message:
                    raise Broken(f"a new order met no overload: {new.message}")
                check(new.code == 1, f"{name}: a new order exited with {new.code}")
            link.deliver()
            until(lambda w=wallet, sale=sale: w.attempt(*sale).code == 0, "order", 60, 1)
            placed = len(wallet("orders")["orders"])
            check(placed == 1, f"{name}: one command placed {placed} orders")
        return "each command placed one order"


main(scenario)
