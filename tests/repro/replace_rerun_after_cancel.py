"""A `replace` dies on its way. Its order arrives late, and the command is run again. That must place the new order unless a cancel came between. In the control none does."""

from losing import *
from patient import steadily
from wire import address

CONTROL = sys.argv[1:] == ["control"]


def unheard(wallet):
    """The flags under which no exchange answers."""
    (node,) = wallet.cluster.nodes("exchange")
    return "--exchange", node["url"].replace(address(node), free_address())


CANCELS = {
    "by_id": lambda wallet, phone, order: steadily(phone, "cancel", order[:8]),
    "all": lambda wallet, phone, order: steadily(phone, "cancel", "--all"),
    "unheard": lambda wallet, phone, order: steadily(wallet, "cancel", order, *unheard(wallet)),
    "revoked": lambda wallet, phone, order: steadily(phone, "revoke", "--all"),
    "revoked_unheard": lambda wallet, phone, order: steadily(
        wallet, "revoke", "--all", *unheard(wallet)
    ),
    "none": None,
}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        wallets, link = c.funded(**dict.fromkeys(CANCELS, "3000 USDC 20 FEE")), Lossy(c)
        for (name, cancel), wallet in zip(CANCELS.items(), wallets, strict=True):
            order = steadily(wallet, "buy", 1, "ETH/USDC", "--price", 1600)["id"]
            phone, replace = wallet.restored(f"{name}-phone"), ("replace", order, "--price", 2500)
            link.lose(wallet, *replace)
            if is_cancelled := cancel and not CONTROL:
                cancel(wallet, phone, order)
            link.deliver()
            c.accepting()
            rerun = wallet.attempt(*replace)
            prices = [row["price"] for row in phone("orders")["orders"]]
            print(name, rerun.code, prices, rerun.message)
            check(
                (rerun.code, prices) == ((1, []) if is_cancelled else (0, ["2500"])),
                f"with the cancel `{name}`, the rerun gave {rerun.code} and left {prices}",
            )
            if not cancel:
                old = [
                    folder("orders", order)["status"] for folder in (wallet, wallet.restored("new"))
                ]
                check(old == ["replaced"] * 2, f"the folder and a new one call the old order {old}")
        return "each rerun heeded the cancel before it"


main(scenario)
