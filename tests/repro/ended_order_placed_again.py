"""An order rests under a request id, and ends through `revoke --all` on a phone that names no exchange, or its expiry. The log still knows it, so a standby folder must not place it again. In the control it is cancelled."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("500ms", "--sequencers", 1, "--exchange-members", 1) as c:
        wallets = c.funded(revoked="5 ETH 5 FEE", expired="5 ETH 5 FEE")
        nodes = {role: c.nodes(role) for role in ("ledger", "gateway")}
        for seller in wallets:
            name = seller.dir.name
            sell = ["sell", "1", "ETH/USDC", "--price", "2000", "--request-id", "order-1"]
            sell += ["--expires", "20s"] if name == "expired" else []
            standby, order = seller.copy(f"{name}-standby"), seller(*sell)
            if CONTROL:
                seller("cancel", order["id"])
            elif name == "revoked":
                phone = Wallet(c, "phone")
                bare(phone, "restore", stdin=seller.phrase, **nodes)
                bare(phone, "revoke", "--all", **nodes)
            until(lambda: not seller("book", "ETH/USDC")["ask"], "end", 120, 1)
            cause = seller("orders", order["id"]).json
            again = standby(*sell)
            print(name, cause["cause"], order["id"], again["id"], again["repeated"])
            check(
                again["id"] == order["id"],
                f"{name}: the order had ended, and its request id placed another, which is {again['status']}",
            )
            seller("cancel", "--all")
        return "each order was placed once"


main(scenario)
