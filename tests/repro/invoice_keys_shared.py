"""Two folders of a phrase issue more invoices than it has keys, and one folder's all expire. No two invoices may share a key. The findings are among the known issues."""

from books import *

KEYS = 64
# The version, chain id, asset, amount, allowance, expiry and timing come before the nullifier.
NULLIFIER_AT = 1 + 32 + 2 + 8 + 4 + 4 + 9 + 16


def issue(daemon, **terms):
    """The nullifier of a new invoice, or None if the wallet refuses to issue one."""
    result = daemon.post("/invoice", must=False, amount="1", asset="USDC", **terms)
    if result.code:
        return None
    return bytes.fromhex(result["file"]["invoice"])[NULLIFIER_AT : NULLIFIER_AT + 28]


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        shop = c.wallet("shop")
        first, second = Daemon(shop), Daemon(shop.restored("second"))
        brief = until(lambda: issue(first, expires="1s"), "an invoice")
        lasting = {until(lambda: issue(first), "an invoice") for _ in range(KEYS - 1)}
        others = {until(lambda: issue(second), "an invoice") for _ in range(2)}
        check(not lasting & others, "two folders have open invoices under one key")
        later = until(lambda: issue(first), "a free key", seconds=180, pause=1)
        check(later != brief, "an expired invoice names the note of a later one")
        return "each invoice has a key of its own"


main(scenario)
