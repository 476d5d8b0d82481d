"""Requests are paid from one folder. A copy and a restored folder rerun them before and after they are final, and must pay none again."""

from books import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        (payer,) = c.funded(payer="100 USDC 1 FEE")
        shop = c.wallet("shop")
        payer("faucet", 7, "ETH", "--wait")
        early, late, alone, typist = (
            payer.copy(name) for name in ("early", "late", "alone", "typist")
        )
        requests = [
            ("withdraw", 10, "USDC", "--to", shop.account, "--request-id", "a"),
            ("withdraw", 10, "USDC", "--to", shop.account, "--request-id", "b"),
            ("withdraw", 5, "USDC", "--request-id", "c"),
            ("deposit", 3, "ETH", "--request-id", "d"),
            # It leaves nothing for a second one.
            ("transfer", 4, "ETH", "--to", shop.account, "--request-id", "e"),
            ("faucet", 1, "BTC", "--request-id", "f"),
        ]
        first = []

        def is_repeated(name, again, done):
            same = again.json.get("repeated") and all(
                again.json.get(key) == done.json.get(key) for key in ("funds", "payee")
            )
            check(same, f"the {name} folder gave {again.json} after {done.json}")

        for request in requests:
            first.append(payer(*request))
            check(not first[-1]["repeated"], f"{request[-1]} was taken for a rerun")
            is_repeated("early", early.attempt(*request), first[-1])
        c.settle(payer)
        restored = payer.restored("restored")
        for request, done in zip(requests, first, strict=True):
            for name, folder in (("late", late), ("restored", restored)):
                again = folder.attempt(*request)
                is_repeated(name, again, done)
                check(again.json.get("receipts") == done.json.get("receipts"), "other receipts")
        for verb, amount, *rest in (requests[0], requests[4]):
            other = typist.attempt(verb, amount + 1, *rest)
            check("other terms" in other.message, f"{verb} with other terms gave {other.json}")
        for request, done in zip(requests, first, strict=True):
            again = bare(alone, *request, ledger=c.nodes("ledger"), must=False)
            is_repeated("ledger-only", again, done)
        c.settle(payer)
        held = [payer.held(), payer.held("ledger_balances"), shop.held("ledger_balances")]
        due = [{"USDC": 75, "ETH": 3}, {"USDC": 5, "BTC": 1}, {"USDC": 20, "ETH": 4}]
        check(held == due, f"the requests left {[show(it) for it in held]}")
        return "each request was paid once"


main(scenario)
