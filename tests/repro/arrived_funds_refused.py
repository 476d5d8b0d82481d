"""Funds reach a served wallet in ways that its desk does not hear of, and each kind of call spends them at once.
A quote that has no funds must still be refused, and must not keep the other side from being set."""

from lib import *


def scenario():
    with cluster("3s", "--sequencers", 1, "--exchange-members", 1) as c:
        payer, shop = c.funded(payer="50 ETH 5 FEE", shop="5000 USDC 5 FEE")
        till, payer, daemon = shop.restored("till"), Daemon(payer), Daemon(shop)
        file = c.scratch / "file"

        def invoice():
            till("invoice", 1, "ETH", "--out", file)
            payer.post("/pay", file=file.read_text())

        def offer():
            till("offer", "--give", 10, "USDC", "--get", 1, "ETH", "--out", file)
            payer.post("/accept", file=file.read_text())

        def deposit():
            till("fund", 1, "ETH")

        bid = ask(100, name="bid", side="buy")
        results = daemon.quote(ask(3000), bid, must=False)["results"]
        outcomes = [it["outcome"] for it in results]
        check(outcomes == ["refused", "done"], f"with no ETH, an ask and a bid were {outcomes}")
        order = {"market": "ETH/USDC", "side": "sell", "price": "3000"}
        for arrive in invoice, offer, deposit:
            spend = lambda how, error: check(not error, f"{how} after {arrive.__name__}: {error}")
            arrive()
            quoted = daemon.quote(ask(3000, name=arrive.__name__), bid, must=False)
            spend("a quote", quoted.refusals)
            file.unlink(missing_ok=True)
            arrive()
            placed = daemon.post("/orders", False, amount="1", **order)
            file.unlink(missing_ok=True)
            if spend("an order", placed.code and placed.message):
                arrive()
                raised = daemon.post("/replace", False, id=placed["id"], amount="2")
                spend("a replacement", raised.code and raised.message)
                file.unlink(missing_ok=True)
        return "every call could use the funds at once"


main(scenario)
