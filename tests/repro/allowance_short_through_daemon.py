"""A new payee is paid an invoice, buys with a limit order, and withdraws what it bought. The allowance should pay for that.

Through the daemon the withdrawal fails for lack of FEE, although two of the four fees are left and `available`.
With `control`, the withdrawal is a command with no request id."""

from clients_common import *


def scenario():
    with cluster("500ms", *SMALL) as c:
        (bob,) = c.funded(bob="10 ETH 1000 USDC 1 FEE")
        shop, invoice = c.wallet("shop"), c.scratch / "invoice.json"
        bob("sell", 1, MARKET, "--price", 2000)
        shop("invoice", 100, "USDC", "--out", invoice)
        bob("pay", invoice)
        daemon = Daemon(shop)
        if order(daemon, "buy", "0.02", 2000)["status"] != "filled":
            raise Broken("the purchase did not fill")
        available = amounts(daemon.get("/balance")["available"], True)
        c.settle(shop)
        if CONTROL:
            paid = shop.attempt("withdraw", "0.01", "ETH")
        else:
            paid = daemon.post("/withdraw", False, amount="0.01", asset="ETH")
        if paid.code and paid["error"]["code"] != "insufficient_fee":
            raise Broken(f"the withdrawal failed for another cause: {paid.message}")
        check(
            not paid.code,
            f"after one trade, with {show(available)} available, the withdrawal failed: {paid.message}",
        )
        return "the allowance paid for a trade and a withdrawal"


main(scenario)
