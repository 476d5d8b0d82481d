"""A `replace` dies just after spending the old note, and is run again once the old order has ended. It must place the new order unless a cancel came between."""

from books import bare
from patient import steadily
from tampering import *
from wire import address

CONTROL = sys.argv[1:] == ["control"]  # Nobody cancels.
CANCELS = {"by_id": lambda order: order[:8], "all": lambda _: "--all", "none": None}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        names = [*CANCELS, "unheard", "revoked", "revoked_unheard"]
        wallets = c.funded(**dict.fromkeys(names, "3000 USDC 20 FEE"))
        moved, orders = threading.Event(), {}

        def submit(requests):
            gateway.pass_on(next(requests))
            moved.set()
            yield from (b"" for _ in requests)

        gateway = Gateway(c, submit)
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        target = ["--ledger", urls("ledger"), "--exchange", urls("exchange")]
        replace = lambda order: ("replace", order, "--price", 2500)
        for name, wallet in zip(names, wallets, strict=True):
            orders[name] = wallet("buy", 1, "ETH/USDC", "--price", 1600)["id"]
            line = ["wallet", *replace(orders[name]), "--wallet", wallet.dir, *target]
            moved.clear()
            child = subprocess.Popen([VEIL, *map(str, line), "--gateway", gateway.url], env=ENV)
            c.children.append(child)
            until(moved.is_set, "move")
            child.kill()
            child.wait()
        gateway.server.stop(0)

        for name, wallet in zip(names, wallets, strict=True):
            order, phone = orders[name], wallet.restored(f"{name}-phone")
            until(lambda: not phone("orders")["orders"], "end of the pause", 120, 1)
            if name == "unheard" and not CONTROL:
                gone = urls("exchange").replace(address(c.nodes("exchange")[0]), free_address())
                nodes = {role: c.nodes(role) for role in ("ledger", "gateway")}
                bare(wallet, "cancel", order, exchange=[{"url": gone}], **nodes)
            elif name == "revoked" and not CONTROL:
                steadily(phone, "revoke", "--all")
            elif name == "revoked_unheard" and not CONTROL:
                wallet("balance")
                nodes = {role: c.nodes(role) for role in ("ledger", "gateway")}
                until(
                    lambda: not bare(wallet, "revoke", "--all", must=False, **nodes).code, "revoke"
                )
            elif name == "none":
                # It learns of the old order's end before it has the move's receipt.
                bare(wallet, "orders", ledger=c.nodes("ledger"), exchange=c.nodes("exchange"))
            elif CANCELS.get(name) and not CONTROL:
                phone("cancel", CANCELS[name](order))
            rerun = wallet.attempt(*replace(order))
            prices = [row["price"] for row in phone("orders")["orders"]]
            print(name, rerun.code, prices, rerun.message)
            check(
                (rerun.code, prices) == ((0, ["2500"]) if CONTROL or name == "none" else (1, [])),
                f"with the cancel `{name}`, the rerun gave {rerun.code} and left {prices}",
            )
            if name == "none":
                old = [it("orders", order)["status"] for it in (wallet, wallet.restored("new"))]
                check(old == ["replaced"] * 2, f"the folder and a new one call the old order {old}")
        return "each rerun heeded the cancel before it"


main(scenario)
