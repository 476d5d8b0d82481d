"""A payee with no funds has used every invoice key. Its next invoice must be refused by name, and share no key.
Once it has FEE, it must get new keys for its expired invoices."""

from patient import *

KEYS = 64


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        shop = c.wallet("shop")
        till = Daemon(shop)
        issue = lambda: till.post("/invoice", must=False, amount="1", asset="USDC", expires="1s")
        for _ in range(KEYS):
            until(lambda: not issue().code, "an invoice")
        is_over = lambda it: not it.code or is_turned_down(it)
        last = until(lambda: is_over(it := issue()) and it, "an outcome")
        check(
            last.code and last["error"]["code"] == "too_many_invoices",
            f"a payee with no key left was told {last.json}",
        )
        shop("fund", 1, "FEE")
        until(lambda: not issue().code, "a new key", 180, 1)
        return "it was refused until it had FEE"


main(scenario)
